# Where an idle token takes 5 s, newcomers still make running sessions wait over 10 s

**Status:** open (admission)

**Only** on slow machines or links.

**How it showed.** In the world of [P3](p3-prefills-starve.md) with an idle token of 4.8 s, the longest wait was 9.9 to 11.7 s on three seeds. It had been 17 s.

**Cause.** A step can just miss a batch at every hop, and then takes twice its idle time with no prefill at all. With three hops of 2 s, a step that comes just after another
session's batch has begun, at each of them, needs 3 × (2 + 2) = 12 s. From an idle token of 5 s on, any second session can so break the promise. With prompts of one token,
9 of 20 seeds of the test's world have such a wait. `Budget::most_prefill_ms` (`protocol/src/server/budget.rs`) also still gives prefills a quarter of a batch's fixed cost there.

**Tried.** Other shares, on three seeds with an idle token of 4 s. A half gave waits of up to 10.1 s and refused 80%, a quarter 9.0 s and 90%, and an eighth
6.8 s and 96%.

A batch now [spares its late steps](p3b-overlapping-spans.md). That was also tried for steps that have yet to come: a peer began no prefill that could make any running session's token take longer
than a limit. On 20 seeds with an idle token of 6 s:

| limit | waits of over 10 s | longest | refused | median first token |
| --- | --- | --- | --- | --- |
| none | 91 | 12.6 s | 84% | 28 s |
| 9 s, but some prefill every 9 s | 61 | 12.6 s | 86% | 33 s |
| 8 s, likewise | 39 | 11.9 s | 87% | 40 s |
| 7 s, without exception | 0 | 9.0 s | 89% | 47 s |

The last row would pass the test, but is no fix. It does nothing about the waits that steps alone cause. Where an idle token takes 7 s, prompts that were let in would stand still while any
session runs. And a stranger with a few slow sessions could stop all prefills on any peer. Only serving one session at a time would keep the promise, and `tests/simulation/scale.rs` asks that such a
swarm refuse nobody.

**Test.** `newcomers_leave_running_sessions_a_token_every_ten_seconds_where_an_idle_one_takes_six` in
`crates/lab/tests/simulation/known_issues/admission.rs`, expected to fail.

**Cost.** None.

**Known issue.** Where a token takes about 5 s or more even on idle peers, other sessions can make an answer wait over 10 s for one. So they can where it takes 3 s, if its peers compute many more blocks for others.
