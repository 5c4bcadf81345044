# A peer that was frozen in a known-answer test took none for nine times as long

**Status:** fixed

**Found by** an independent test of clients' records under faults.

**How it showed.** A sole holder was stopped for 15 s, and later went bad. Its wrong tokens still came 70 s on.

**Cause.** A peer rests for nine times the wall time of a run.

**Fix.** A run counts as at most a second longer than the one before it.

**Test.** `a_peer_that_was_frozen_in_a_test_soon_takes_the_next` in `crates/protocol/tests/strangers/known_answers.rs`.

**Cost.** None.
