# K14g. Where every token takes about five seconds, a longer wait has no notice

**Status:** open (notices)

**Only** on slow machines or links.

**How it showed.** In `blinking-slow-holder.toml`, on each of 12 seeds: waits of up to 6 s had no notice. [K14](w4-k14-false-and-missing-no-holder.md) had named this, with no test.

**Cause.** Where even idle peers need over 4.5 s for a token, a step is taken for progress until three times its prediction (`stall::slow_after`). Otherwise each token of a slow
model would bring a `capacity` stall and its end.

**Tried.** Going by the session's mean pace, with a limit of 5 s. A healthy world with a hundred times longer round trips then saw a stall, which `simulation/scale.rs` forbids. What was kept is that
eight quick tokens in a row bring the notices back ([K14e](k14e-notices-in-rare-storms.md)). Where every token takes over 5 s, the promise demands a stall for each, and those tests demand none,
so no rule can keep both.

**Test.** `a_wait_of_six_seconds_has_a_notice_where_every_token_takes_five` in `crates/lab/tests/simulation/known_issues/notices.rs`, expected to fail.

**Cost.** None.

**Known issue.** Where a token takes over 4.5 s even on idle peers, a wait in which nothing has failed is announced only after three times that.
