# An answer that ends in an undecided dispute says that its verified tokens may be wrong

**Status:** fixed

**Found by** an independent test of [witnesses](../one-pipeline.md), on real processes.

**How it showed.** One of two holders lied and passed the known-answer test, and the other died during the dispute. At the stall time-out the error said "delivered tokens may be wrong", although both had confirmed each.
Two pipelines said that verifying needs one more holder.

**Cause.** A dispute that rests ends at the stall time-out with `Contradiction` (`Audit::gives_up_on_a_dispute`), whose words were written for tokens that nobody has confirmed.

**Fix.** An answer that has had tokens ends with the error of any other wait for a holder.

**Test.** `an_answer_whose_honest_holder_dies_in_a_dispute_ends_for_lack_of_a_holder` in `crates/protocol/tests/strangers/public_stalls.rs`.
