# A recruit that computes wrongly stops an answer that had run without it

**Status:** fixed

**Found by** an independent test of the core.

**How it showed.** An answer went on after its second holder had left. A faulty peer joined, became its witness and was convicted. The answer then waited for another.

**Cause.** A recruit took the known-answer test only once the answer depended on it.

**Fix.** It takes the test while it catches up, and is dismissed if it fails. If it fails later, and the block has no other holder, the earlier sole holder goes on alone.

**Test.** `a_returning_witness_that_fails_the_known_answer_test_stops_no_answer` in `crates/lab/tests/simulation/sole_holders.rs`.

**Cost.** A later conviction costs a [cold replay](k7-cold-replay.md) of one hop: 9 to 13 s with real processes and 2,800 positions. Where no two holders have given the session the same answers, nothing shows who is wrong, and it still waits.
