# A swarm never formed again if its last peer with a forwarded port restarted

**Status:** fixed

**Found by** an independent test of peers behind routers.

**How it showed.** The founder had left. Ben restarted, said that no node of his swarm answered yet, and did not listen, though his address and port were as before.

**Cause.** A peer started alone only if its last address was one of its machine's own. Any other waited for a node to ask, and his friends behind routers cannot be dialed.

**Fix.** It starts alone at the address where it was last dialed, or that its router has just named, and relays. That address counts as a guess, not as given: the peer is probed as soon as it meets somebody, and moves or takes a relay if the guess was wrong.

**Test.** `so_does_one_with_a_forwarded_port` and the story after it, in `tests/test_without_founder.py`.

**Cost.** If the router's address has changed too, the peer announces the old one until that probe.
