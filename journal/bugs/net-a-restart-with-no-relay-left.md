# With no relay left, a friend whose peer restarts stays parted from the others

**Status:** open (other)

**Found by** an independent test of [swarms at their defaults](../defaults-under-faults.md).

**How it showed.** Two friends behind routers had a link, and their founder was off. One restarted his peer, which said that no node answers, and kept trying.

**Cause.** The holes that a node has punched are only in its memory. A relayed peer also takes a new port at each start, and has no advert until it has a relay.

**Tried.** No fix was built. It would have to keep its port, its holes and its last advert's address on disk, and start as a relayed peer without having greeted anybody.

**Test.** `a_friend_whose_peer_restarts_with_no_relay_left_finds_the_other` in `tests/test_routers.py`, which is expected to fail.

**Cost.** None.

**Known issue.** While no member can be dialed, a peer behind a router that restarts does not find the others again. It says so, and is back once the founder is.
