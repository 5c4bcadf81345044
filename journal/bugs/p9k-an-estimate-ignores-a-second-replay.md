# P9k. A replay's estimate is far too high when another holder is about to finish first

**Status:** open (notices)

**How it showed.** In the audit's `heavy:761` a session that was queued on one holder was told 16 s, and had its token 0.6 s later from another. Tried apart, a quick holder joined during a replay of a minute
on a slow one. In 14 of 14 runs the last estimate was 23 to 34 s, with under 2 s left. 2de5243 does the same.

**Cause.** By reading, not by a trace. `ReplayProgress::report` (`protocol/src/client/session/replay_progress.rs`) keeps one speed and one standstill for the session, and forgets them only at a new route.
A replay that runs beside the route's becomes the route only when it has caught up, so its own speed never counts.

**Tried.** Nothing: it was found by the last check. Left to try: estimate the route and the chain that is to replace it apart, and tell the lower.

**Test.** `test_an_estimate_follows_the_replay_that_will_end_first` in `tests/test_estimates.py`, expected to fail.

**Cost.** None.

**Known issue.** If a quicker holder takes over a long replay, `replaying` can still name half a minute when a second is left.
