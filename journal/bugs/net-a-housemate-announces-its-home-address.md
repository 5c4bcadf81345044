# A peer that joins from behind its founder's router announces its address at home

**Status:** open (other)

**Found by** the trials of [seats](commands-members-come-back-as-strangers.md).

**How it showed.** A founder's second machine joined by her address at home. Clients elsewhere got `no_holder` for its blocks.

**Cause.** The founder's call back passes through no router, so the peer takes itself for reachable.

**Tried.** Only thought through. It could take a relay whenever the node that it joins by announces another address, as [a peer on loopback does](net-a-peer-that-joins-on-loopback.md).
But so would all the machines of a cluster that join their founder by its private address, and a relay takes only 16. An advert needs room for both ways.

**Test.** `a_peer_that_joins_from_behind_its_founder_s_router_serves_other_homes` in `tests/test_routers.py`, which is expected to fail.

**Cost.** None.

**Known issue.** A peer that joins through a node on its own side of a router can be reached only from that network. Forward a port for it, and give it `--announce`.
