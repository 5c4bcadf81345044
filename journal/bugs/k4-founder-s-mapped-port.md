# K4. A public founder did not follow the router that forwarded its port

**Status:** fixed

**How it showed.** The router got another outside address, and the founder went on announcing the old one. A router that had restarted could also lose the mapping for good, since it may take requests at another port.

**Cause.** The router was found, and asked for its address, only at the start.

**Fix.** It is asked every 3 s. If it names another address or does not answer, it is searched for again and the port is mapped anew. A peer that announces its router's address then announces the new one.
[A port that was forwarded by hand](k4-public-founder-s-router.md) is not covered.

**Test.** `a_public_founder_follows_the_router_that_forwards_its_port` in `tests/test_friends.py`, by UPnP and by NAT-PMP, in the middle of a session.

**Attacked.** Only read, for a router that is silent, restarts or has no outside address for a while. Nothing was found beyond the cost below.

**Cost.** One small request to the router every 3 s, and a search as often while it is silent. A neighbour who poses as the router can now do so whenever the true one is silent, and not only at the start.
