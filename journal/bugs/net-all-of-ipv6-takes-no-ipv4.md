# `--listen [::]:4001` took no IPv4

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** Calls to the machine's IPv4 address were refused. With no IPv6 network, the founder announced an address that nobody could call.

**Cause.** libp2p keeps each socket to one version of IP, unlike most servers and our own `--http`.

**Fix.** The peer listens on the same port of IPv4 too, and announces that address if IPv6 has none that reaches as far.

**Test.** `a_founder_on_all_of_ipv6_takes_ipv4_too` in `tests/test_comebacks.py`.

**Cost.** Such a peer is now open on IPv4.
