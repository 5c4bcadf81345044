# P3. With no fault, newcomers' prefills starve running sessions

**Status:** open (admission)

**How it showed.** Three peers take 2.9 s a token when idle. Once newcomers bring prompts of 200 tokens, running sessions wait up to 14.7 s for a
token, 5 to 27 times a run. As processes it was 14.2 s.

**Cause.** `Budget::bulk_ms` (`protocol/src/server/budget.rs`) sizes a batch's prefill as a multiple of the batch's fixed cost, and by one peer's own
load. A step waits for the batch that it finds and rides the next, at every hop. Nothing compares the sum over a chain with the 10 s. And
`Admission::check` (`server/admission.rs`) refuses a newcomer for the queue that it would meet, not for the delay that it would cause.

**Tried.** Only traced. The most promising fix: give each hop a share of the running sessions' slack, which is 10 s less their idle token, by its
share of the model's blocks. Hold two batches' bulk within that, and refuse newcomers whose prefill would then take over 30 s.

**Test.** `newcomers_prefills_leave_running_sessions_a_token_every_ten_seconds` in `crates/lab/tests/simulation/known_issues/admission.rs`, expected
to fail.

**Cost.** None.

**Known issue.** On slow peers, where a token takes some seconds, a stream of new prompts can make running answers wait 15 s for a token.
