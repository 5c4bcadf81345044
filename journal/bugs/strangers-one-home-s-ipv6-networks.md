# One home's 256 IPv6 networks counted as 256 machines

**Status:** fixed

**Found by** an independent attack on [the fix for crowds](s13d-a-crowd-on-one-machine.md).

**How it showed.** 300 posers that were spread over the networks of one home kept a session from its first token for 25 s.

**Cause.** An IPv6 address counted by its first 64 bits, in a session's tries and in every limit by address. A home is usually given 56.

**Fix.** It counts by 56. Whoever has a /48, or three machines that grant and compute nothing, still has [a crowd](s13c-a-crowd-that-answers-pings.md).

**Test.** `a_crowd_in_all_the_ipv6_networks_of_one_home_is_one_machine` in `crates/protocol/tests/strangers/crowds.rs`, and `all_of_a_home_s_ipv6_networks_are_one_source` in `crates/net/src/address.rs`.

**Cost.** Hired servers whose networks share 56 bits share one address's limits, as peers behind one router do.
