# Where an idle token takes 5 s, newcomers still make running sessions wait over 10 s

**Status:** open (admission)

**How it showed.** In the world of [P3](p3-prefills-starve.md) with an idle token of 4.8 s, the longest wait was 9.9 to 11.7 s on three seeds. It had been 17 s.

**Cause.** A step can just miss a batch at every hop, and then takes twice its idle time with no prefill at all. From an idle token of 5 s on, any
second session can so break the promise. `Budget::most_prefill_ms` (`protocol/src/server/budget.rs`) still gives prefills a quarter of a batch's fixed
cost there, and holds nothing back once steps alone take 9 s.

**Tried.** Other shares, on three seeds with an idle token of 4 s. A half gave waits of up to 10.1 s and refused 80%, a quarter 9.0 s and 90%, and an eighth
6.8 s and 96%. Only serving one session at a time would keep the promise, and `tests/simulation/scale.rs` asks that such a swarm refuse nobody.

**Test.** `newcomers_leave_running_sessions_a_token_every_ten_seconds_where_an_idle_one_takes_six` in
`crates/lab/tests/simulation/known_issues/admission.rs`, expected to fail.

**Cost.** None.

**Known issue.** Where a token takes about 5 s or more even on idle peers, other sessions can make an answer wait over 10 s for one.
