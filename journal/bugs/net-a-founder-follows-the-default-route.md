# A founder left her switch for a tethered phone, and could still stay on Docker's bridge

**Status:** fixed

**Found by** an independent test of [an earlier fix](net-a-founder-announces-a-bridge.md).

**How it showed.** On a network with no router, her invitation changed to the address that a phone gave her. And it named 172.17.0.1 if a container called before the network was up, or if the bridge was listed first.

**Cause.** A missing default route was taken for a missing network, and any caller for another machine. At the start, the first address won.

**Fix.** Bridges for containers and virtual machines are known by their interfaces' names, and go last, at the start and later. Routes play no part.

**Test.** `a_founder_on_a_switch_stays_there_when_she_tethers_a_phone` in `tests/test_comebacks.py`, and the story before it.

**Cost.** A bridge with an unusual name [passes for her network](net-a-bridge-with-an-unusual-name.md).
