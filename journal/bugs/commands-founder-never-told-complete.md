# A founder behind a router was never told that her swarm could answer

**Status:** fixed

**How it showed.** Her router forwarded her port and every block was held, but she was told neither that nor what was missing.

**Cause.** She asked her own peer at its outside address, and not every router lets those inside it call that.

**Fix.** She asks it at its local address.

**Test.** `a_public_founder_follows_the_router_that_forwards_its_port` in `tests/test_friends.py` waits for her `complete`.

**Attacked.** Only read. Nothing was found.

**Cost.** None.
