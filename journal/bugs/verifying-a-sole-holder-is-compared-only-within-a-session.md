# A sole holder that went bad between two answers, or recovered in one, was never found out

**Status:** fixed

**Found by** an independent test of verified sessions, with one weight changed in a peer's memory. A later one added the last three cases.

**How it showed.** Wrong answers ended normally: all that began after a fault between two answers; one whose holder was faulty at first and then recovered; those that ran while the client fetched the block; one whose holder gave two wrong answers to the test; and one whose holder had skipped a round of it.

**Cause.** A holder's answer was compared only with the same session's previous round. A difference went to the referee, which kept the later of the two, needed one of them to be right, and held nothing back while it fetched the block.

**Fix.** The client keeps [each peer's answers](../sole-holders-tested.md). A sole holder whose answer differs from its own, or from the known one, is convicted at once.

**Test.** `a_sole_holder_that_recovers_in_an_answer_does_not_clear_its_earlier_tokens` and the next three in `crates/protocol/tests/strangers/lapses.rs`.

**Cost.** A holder that was faulty from its first answer and is cured stays out for an hour, if the client cannot compute its blocks.
