# A peer that happened to join by IPv6 was lost to clients with IPv4

**Status:** fixed

**Found by** an independent test of peers behind routers.

**How it showed.** The name at `--join` had both addresses, and its node announced IPv4. In 7 of 12 runs a volunteer announced IPv6, and a client with only IPv4 got `no_holder`.

**Cause.** A node joined by whichever address answered first, and the probe then found an address of that version.

**Fix.** If IPv6 has answered first, and the node there announces IPv4, the dial by IPv4 gets another second. Announcing both would need two addresses in an advert.

**Test.** `a_peer_joins_by_ipv4_if_the_name_has_both_versions_and_the_founder_announces_that` in `tests/test_without_founder.py`.

**Cost.** Up to 1 s at the start, where IPv4 is dropped in silence. A volunteer whose IPv4 is behind a router is then relayed, though IPv6 could dial it.
