# An answer whose tokens nobody was left to check was told `repairing`

**Status:** fixed

**Found by** the fuzzer: 13 of the 14 seeds that failed among 2,000 with `--liars --where-possible --drafts --unequal --cache-ends`.

**How it showed.** A sole holder was convicted in mid-answer. The answer was told `repairing`, although no replica changed, and failed after 5 s.

**Cause.** A lack of holders is named only once it has lasted 5 s, since one may be merely late. That is also how long such an answer looks for another holder.

**Fix.** While its delivered tokens are in question, and no replica is at work that could settle that, the lack is named at once (`Verifier::lacks_judge`). [Other disputes](notices-a-dispute-passes-for-a-repair.md) are still called repairs.

**Test.** `an_answer_whose_tokens_nobody_is_left_to_check_is_told_of_no_repair` in `crates/protocol/tests/strangers/lapses.rs`.
