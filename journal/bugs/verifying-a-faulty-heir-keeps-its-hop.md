# A faulty heir keeps the hop of a sole holder that was only paused

**Status:** fixed

**Found by** an independent test of the mended verifier, on real processes.

**How it showed.** A sole holder was paused for 3 s, and its heir computed wrongly. The answer waited under a false `capacity`, long after the first holder was back.

**Cause.** Contradicting the tokens was no reason for a sole holder to give way. Nor did it count as a party to those disputes, since it is in both chains.

**Fix.** The answer ends within seconds, unless the heir is convicted. At first the heir gave way, which [ended wrong answers normally](verifying-a-contradicted-answer-ends-normally.md).

**Test.** `an_heir_that_contradicts_the_answer_ends_it_soon` in `crates/protocol/tests/strangers/successors.rs`.

**Cost.** The answer is lost, although its tokens were right.
