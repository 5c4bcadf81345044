# K14d. A hole among many distant holders can be told late

**Status:** fixed

**How it showed.** In `second-hole.toml` with round trips of 500 ms between the regions, which vary by half, 8 of 32 seeds tell some session `no_holder` after more than 5 s. The one
that was looked at took 5.9 s. Before [K14](w4-k14-false-and-missing-no-holder.md)'s fix all of 16 seeds did.

**Cause.** The questions came one after another. A sample of the holders was asked only once the route's own peer had missed an answer, and each of those had its own time to
answer, with allowances for rows and for slow start. On such a path the two waits together are over 5 s.

**Fix.** Where two answers would take over 2.5 s, the sample is asked 2 s into the wait, whether or not anybody has missed yet. Once blocks have gone unseen for 4.5 s, a holder has
missed if it has owed an answer for two far round trips and half a second, with no allowances (`Coverage::questions`).

**Test.** `a_hole_among_many_distant_holders_is_told_within_five_seconds` in `crates/lab/tests/simulation/notices.rs`.

**Attacked.** Independently, with holders 700 ms away, on 30 fresh seeds each. No `no_holder` was false when two of a hundred were spared, or when all froze for only 3 s. With round trips of up to 1,100 ms a true hole is [still told late](k14f-holes-on-the-worst-links.md) as often as before.

**Cost.** Where peers are over 375 ms away, a client dials about eight more holders when one of a route's peers is silent for 2 s.
