# A successor that contradicted an answer and left was forgotten

**Status:** fixed

**Found by** [making witnesses the default](../one-pipeline.md).

**How it showed.** A sole holder paused, its successor gave other rows and left, and the answer went back to the first and ended normally.

**Cause.** A replica's receipts follow its rows. The rows broke the hash chain, the session cut the successor back at once, and the receipts that contradicted the delivered tokens found no replica.

**Fix.** After a mismatch, a session whose tokens rest on a sole holder waits up to 300 ms for that one's successor's receipts.

**Test.** `an_answer_that_has_turned_to_a_faulty_holder_does_not_end_normally_when_that_leaves` in `crates/protocol/tests/strangers/successors.rs`.
