# A peer that joined from behind its founder's router announced only its address at home

**Status:** fixed

**Found by** the trials of [seats](commands-members-come-back-as-strangers.md).

**How it showed.** A founder's second machine joined by her address at home. Clients elsewhere got `no_holder` for its blocks.

**Cause.** The founder's call back passes through no router, so the peer took itself for reachable.

**Fix.** A peer with a private address takes a relay if it has joined at a private address by a node that announces another. Its advert [names both ways](net-a-peer-on-loopback-needs-its-relay.md).
So the machines of a cluster still call each other directly, and one that finds no relay keeps its plain address.

**Test.** `a_peer_that_joins_from_behind_its_founder_s_router_serves_other_homes` and `housemates_serve_other_homes_by_their_founder_and_their_own_without_her` in `tests/test_routers.py`.

**Cost.** Each such peer takes one of a relay's 16 places, unless it is given `--announce`.
