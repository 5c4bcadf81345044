# An answer recruits a holder that it does not need, and stops if that is faulty

**Status:** fixed

**Found by** an independent test of the mended verifier, on real processes.

**How it showed.** An answer ran on a sole holder with room to spare. It took a newcomer as its witness, and waited 18 s when that crashed. With a faulty newcomer it stopped, and did not resume when that left.

**Cause.** A recruit was sought once the holder's spare room was less than the answer's whole length. One that contradicted the tokens became a side at once, and so made the sole holder a party to a dispute.

**Fix.** Only the room for the rest of the answer counts. For a while a recruit that contradicted the tokens was also done without, which [ended wrong answers normally](verifying-a-contradicted-answer-ends-normally.md).

**Test.** `a_sole_holder_that_has_room_for_the_rest_of_an_answer_keeps_it` in `crates/protocol/tests/strangers/successors.rs`.

**Cost.** A recruit that is needed may start later.
