# A quick answer never took back the witness that it had lost

**Status:** fixed

**Found by** [making witnesses the default](../one-pipeline.md).

**How it showed.** At 9 ms a token, a second holder came back and caught up, and the answer stayed with its sole holder to the end.

**Cause.** The witness had to be level with the delivered tokens. It may put a step off for 80 ms, and no token waited for it, so it never was.

**Fix.** It may be 300 ms behind, as a next witness may (`Progress::keeping_up_with`). That brought a second fault to light: two faulty holders that came back ended a right answer, although all three differed in the test.
Such an answer now waits, and the two compute again once all agree.

**Test.** `witnesses_that_all_compute_wrongly_for_a_while_disprove_no_token` in `crates/lab/tests/simulation/sole_holders.rs`.
