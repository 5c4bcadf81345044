# C13. A young client that had been stopped suspected every peer

**Status:** fixed

**How it showed.** After a stop of 25 s a repair took 21.6 s, and 0.08 s in an older client. A peer that died owing an answer was waited for as long
again, by a client of any age.

**Cause.** The stop was excused twice, as the driver's work and as lateness. Deadlines were kept with all excused time taken off, on a clock that
stopped at zero.

**Fix.** That clock may go below zero (`Counted` in `health/failure_detector.rs`), and lateness is excused only as far as work has not been.

**Test.** `a_young_client_that_was_stopped_in_the_middle_of_its_work_still_repairs_in_time` and
`a_freeze_in_the_middle_of_its_work_is_not_granted_again_to_a_peer_that_owed_an_answer` in `crates/protocol/tests/strangers/holdups.rs`.

**Cost.** None.
