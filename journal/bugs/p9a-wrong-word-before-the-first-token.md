# P9a. A request without a token gets the wrong word in a hole

**Status:** open (notices)

**How it showed.** A prompt is told only `progress` for the first 9 s of a hole, and as processes for 13 s. Others were refused as `busy` 15 s into
one.

**Cause.** `Session::wait_reason` (`protocol/src/client/session/waiting.rs`) gives a prefilling session `NEWCOMER_PATIENCE`, 8 s, in place of
`HOLE_NOTICE`, because answers may queue behind a prefill's rows. The `busy` was not traced.

**Tried.** Only traced. Left to try: use `HOLE_NOTICE` once the blocks' holders have all missed a question, and keep the longer time only for a mere
lack of proof.

**Test.** `a_prompt_is_told_of_a_hole_within_five_seconds` in `crates/lab/tests/simulation/known_issues/notices.rs`, expected to fail. The `busy` has
no test: three simulated worlds all said `no_holder`.

**Cost.** None.

**Known issue.** Before its first token, a request hears only after about 10 s that some block has no holder, and is now and then refused as `busy`
instead.
