# P9a2. A verified prompt that loses its second holder is told only `progress`

**Status:** open (notices)

**How it showed.** In the audit's `drawn:411`, after [P9a](p9a-wrong-word-before-the-first-token.md) was fixed. A verified request had both chains, and then some block had only
one holder for 19 s. It was told only `progress`, and was refused as `busy` after 28 s. With two holders, of which one is killed in the prefill, the first word of it
comes after 28 s, at 8729bcd too.

**Cause.** Not traced. P9a's fix tells of a block with no holder, and this one has one.

**Tried.** Nothing.

**Test.** `test_a_verified_prompt_is_told_when_only_one_holder_is_left` in `tests/test_faults.py`, expected to fail.

**Cost.** None.

**Known issue.** If a verified request is left with one holder of some block before its first token, it can hear only `progress` for up to 28 s, and then be refused as `busy`.
