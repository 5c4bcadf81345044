# Two friends behind routers could be left without a link, and so lose each other with their founder

**Status:** fixed

**Found by** an independent run of the tests in a fresh clone.

**How it showed.** `friends_behind_routers_go_on_without_their_founder` failed in 18 of 92 runs. Once the founder was cut off, a client beside one peer got `no_holder` for the other's blocks.

**Cause.** Two relayed peers that dial each other at once have two circuits, and each led a hole punch on one of them. They have only one pair of ports, so of each side's two dials only the first got it.
The leader of a punch acts in the handshake as if it had been called. When the two first dials were of different circuits, both sides spoke first, or both waited.
The log of a failed run shows Noise's "input error" 15 ms after the dials, and the next attempt 5 s later, by when the relay was gone.

**Fix.** Two nodes take turns to lead (`net/src/circuit/punching.rs`). Neither leads while it follows the other, and of two that have begun at once, the one with the lower id goes on.
Fixing the parts in the handshake by id was rejected: a follower's dial may reach a listening port, as within one home, and must then speak first.

**Test.** That story in `tests/test_nat.py`, unchanged, and `two_peers_with_a_circuit_each_way_take_turns_to_lead`.

**Cost.** None. No message has changed.
