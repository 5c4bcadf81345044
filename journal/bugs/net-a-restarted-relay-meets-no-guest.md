# A friend who relayed for the others never served again after a restart

**Status:** fixed

**Found by** an independent test of peers behind routers.

**How it showed.** The founder had left. Ben restarted, and Cy took him for her relay again at once, but he never loaded his blocks: 24 of 25 times.

**Cause.** A reservation is no message of the protocol. Ben had said farewell, so Cy's state machine had no reason to call him, and his knew only peers that can be dialed. He waited for somebody to tell him of the swarm.

**Fix.** A relayed peer counts its relay among its bootstrap nodes, which it keeps calling while it has too few partners or has lost them. Loading `--blocks` at once would not have done: the two would still not have met.
Without gossip, a relay that no node has answered hears of a guest when that writes to its DHT, and its own store then counts as an answer.

**Test.** `a_friend_who_relays_for_the_other_serves_again_after_a_restart` and `so_does_one_without_gossip` in `tests/test_without_founder.py`.

**Cost.** None. Without gossip the relay waits for the guest's next write, up to 40 s.
