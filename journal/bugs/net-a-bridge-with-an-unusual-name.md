# A bridge with an unusual name passes for a founder's network

**Status:** open (other)

**Found by** an independent test of [an earlier fix](net-a-founder-follows-the-default-route.md).

**How it showed.** She started with only such a bridge. Her network at home came, and her invitation still named the bridge.

**Cause.** Both addresses are private, and only an interface's name tells a bridge or a VPN from a switch that friends are on.

**Tried.** Following the default route, which took her from that switch to a tethered phone. [Public addresses and the usual VPNs](net-a-founder-keeps-her-first-network.md) are handled.

**Test.** `a_founder_leaves_a_bridge_with_an_unusual_name` in `tests/test_comebacks.py`, which is expected to fail.

**Cost.** None.

**Known issue.** A founder who starts with only a bridge or a VPN whose interface has an unusual name goes on announcing that when her network at home comes. Give `--announce`.
