# `--announce NAME:PORT` took the name's IPv6 address for a peer that listens on IPv4

**Status:** fixed

**Found by** an independent test of the core.

**How it showed.** On a machine with both versions of IP, new clients got `no_holder`.

**Cause.** The resolver's first address was taken.

**Fix.** The first of the version that the peer listens on is taken.

**Test.** `a_name_with_both_versions_of_ip_stands_for_the_one_that_is_listened_on`.

**Cost.** None.
