# A sole holder that has contradicted itself serves on

**Status:** fixed

**Found by** an independent test of the client's record of peers, on real processes.

**How it showed.** A sole holder went bad under two answers, which both failed. A third that rested on it ended normally, wrong from its first token.

**Cause.** No other holder could outvote it in the known-answer test.

**Fix.** Where a holder's answer differs from the one that it gave the same session before, [the client computes the block](../true-answers.md).

**Test.** `a_sole_holder_whose_answers_to_the_test_change_is_convicted` in `crates/lab/tests/simulation/faulty_holders.rs`.

**Cost.** A session with one chain sets no test before its first dispute. It fails, but cannot tell which of its peers is at fault.
