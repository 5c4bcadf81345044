# Three crashes within 15 s slow every first token by 3 s, for four minutes

**Status:** open (admission)

**Found by** an independent test of the network, on real processes.

**How it showed.** Three peers whose spans happen to cover the model crash 6 s apart, in an idle swarm that keeps two holders of each block. First tokens take 3 s in place of 0.1, until 252 s after the last crash. Three that held the same blocks cost nothing.

**Cause.** `cut_off_chain` in `protocol/src/membership/table/mod.rs` takes such peers for a chain that a cut has hidden. Last hops then hold newcomers back for its sessions, until its adverts expire.

**Tried.** Nothing yet. A cut is silent, so a peer whose machine has refused or reset a connection need not count. Nor need a peer with ample room hold anybody back.

**Test.** `test_nobody_is_held_back_a_minute_after_three_crashes_that_happen_to_cover_the_model` in `tests/test_known_admission.py`, expected to fail.

**Known issue.** If three peers that cover the model crash within 15 s, first tokens take 3 s longer for four minutes.
