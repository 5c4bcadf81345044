# A verified session stays on a peer that is stopping, if the other holders have been on one side

**Status:** open (other)

**How it showed.** In the audit's `trio:501`, a verified session's route had been on two of the three peers, and its witness was told to leave. The witness was not handed
over. Its peer waited its 8 s and exited, and the session then paused for 4.1 s. No token was wrong. The test shows the same at 8729bcd.

**Cause.** Inferred from the routes, and not traced. A peer that has been in the route may not join the witness. Both chains start anew only once the session
has starved for 4 s, and it does not starve while the leaving peer still serves it.

**Tried.** Nothing. Left to try: start both chains anew as soon as a hop drains and all its other holders are on the other side. That replaces the pause by a replay.

**Test.** `test_a_verified_session_leaves_a_peer_that_is_stopping_although_the_others_have_been_on_one_side` in `tests/test_faults.py`, expected to fail.

**Cost.** None.

**Known issue.** Where a block has few holders, a verified session may not be handed over when one of them is stopped. It then pauses for about 4 s, and is replayed.
