# An answer recruits a holder that it does not need, and stops if that is faulty

**Status:** fixed

**Found by** an independent test of the mended verifier, on real processes.

**How it showed.** An answer ran on a sole holder with room to spare. It took a newcomer as its witness, and waited 18 s when that crashed. With a faulty newcomer it stopped.

**Cause.** A recruit was sought once the holder's spare room was less than the answer's whole length.

**Fix.** Only the room for the rest of the answer counts.

**Test.** `a_sole_holder_that_has_room_for_the_rest_of_an_answer_keeps_both_its_chains` in `crates/protocol/tests/strangers/successors.rs`.

**Cost.** A recruit that is needed may start later.
