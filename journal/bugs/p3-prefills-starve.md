# P3. With no fault, newcomers' prefills starve running sessions

**Status:** fixed

**How it showed.** Three peers take 2.9 s a token when idle. Once newcomers bring prompts of 200 tokens, running sessions wait up to 14.7 s for a
token, 5 to 27 times a run. As processes it was 14.2 s.

**Cause.** `Budget::bulk_ms` (`protocol/src/server/budget.rs`) sizes a batch's prefill as a multiple of the batch's fixed cost, and by one peer's own
load. A step waits for the batch that it finds and rides the next, at every hop. Nothing compares the sum over a chain with the 10 s. And
`Admission::check` (`server/admission.rs`) refuses a newcomer for the queue that it would meet, not for the delay that it would cause.

**Fix.** Each hop has a share of `LONGEST_TOKEN`, 9 s, by its share of the model's blocks. While a peer has running sessions, two of its batches must
fit in that share, and prefills get what the steps leave (`Budget::most_prefill_ms`). That also holds for a prefill that has waited long and goes with
the repairs. Quotes count the smaller batches, so more newcomers are refused.

Prefills always get a quarter of a batch's fixed cost, so [much slower peers](admission-prefills-on-the-slowest-peers.md) can still pass 10 s.

**Test.** `newcomers_prefills_leave_running_sessions_a_token_every_ten_seconds` in `crates/lab/tests/simulation/admission.rs`.

**Attacked.** With spans that overlap, other speeds, and prompts of mixed lengths, on eight fresh seeds each. The longest waits were shorter than before in three worlds of four, and about the same in the fourth. But
[overlapping spans](p3b-overlapping-spans.md) still passed 10 s, which is fixed.

**Cost.** In the test's world the longest wait fell from 14.7 to 7.1 s, and refusals rose from 60 to 78%. Slow peers prefill at about half their
rate while they have running sessions.
