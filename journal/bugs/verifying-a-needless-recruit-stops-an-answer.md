# An answer recruits a holder that it does not need, and stops if that is faulty

**Status:** fixed

**Found by** an independent test of the mended verifier, on real processes.

**How it showed.** An answer ran on a sole holder with room to spare. It took a newcomer as its witness, and waited 18 s when that crashed. With a faulty newcomer it stopped, and did not resume when that left.

**Cause.** A recruit was sought once the holder's spare room was less than the answer's whole length. One that contradicted the tokens became a side at once, and so made the sole holder a party to a dispute.

**Fix.** Only the room for the rest of the answer counts. An answer that never had a witness does without the first recruit that contradicts it. If it has had to turn to a recruit that then confirms no token,
it goes on with its earlier holder once that recruit has left.

**Test.** `a_sole_holder_that_has_room_for_the_rest_of_an_answer_keeps_both_its_chains`, `a_holder_that_is_wanted_only_for_its_room_and_contradicts_the_answer_is_done_without` and
`an_answer_that_has_turned_to_a_faulty_holder_for_room_goes_on_as_before_when_that_leaves` in `crates/protocol/tests/strangers/successors.rs`.

**Cost.** If it is the sole holder that lies, one honest recruit does not stop that answer. Its blocks are named as unverified, and with more room nobody would have checked them. An answer that has lost a witness still stops.
