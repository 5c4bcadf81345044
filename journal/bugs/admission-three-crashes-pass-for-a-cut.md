# Three crashes within 15 s slowed every first token by 3 s, for four minutes

**Status:** fixed

**Found by** an independent test of the network, on real processes.

**How it showed.** Three peers whose spans happen to cover the model crash 6 s apart, in an idle swarm that keeps two holders of each block. First tokens take 3 s in place of 0.1, until 252 s after the last crash. Three that held the same blocks cost nothing.

**Cause.** `cut_off_chain` in `protocol/src/membership/table/mod.rs` takes such peers for a chain that a cut has hidden. Last hops then hold newcomers back for its sessions, until its adverts expire.

**Fix.** A cut takes its peers at one instant, and leaves sessions starving only if those lack room. So peers that went down over more than two rounds of probes, and had four times the room that the others use, are a coincidence.
They still count if a client fell silent with them, or if they were all of their region.

**Not chosen.** Only the peer that probed knows whether a connection was reset, gossip does not carry that, and a firewall may reset in a cut too.

**Test.** `test_nobody_is_held_back_a_minute_after_three_crashes_that_happen_to_cover_the_model` in `tests/test_known_admission.py`.

**Cost.** A cut that takes many peers is also noticed bit by bit, so in a nearly idle swarm only its silent clients or its region show it. Crashes within 4 s of each other, or in a busy swarm, [still delay newcomers](../../docs/LIMITS.md).
