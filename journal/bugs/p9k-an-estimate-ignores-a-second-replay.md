# P9k. A replay's estimate is far too high when another holder is about to finish first

**Status:** fixed

**How it showed.** In the audit's `heavy:761` a session that was queued on one holder was told 16 s, and had its token 0.6 s later from another. Tried apart, a quick holder joined during a replay of a minute
on a slow one. In 14 of 14 runs the last estimate was 23 to 34 s, with under 2 s left. 2de5243 does the same.

**Cause.** `ReplayProgress::report` (`protocol/src/client/session/replay_progress.rs`) kept one speed and one standstill for the session, and forgot them only at a new route.
A replay that runs beside the route's becomes the route only when it has caught up, so its own speed never counted.

**Fix.** The route and the chain that is to replace it are estimated apart, each by its own progress and quotes, and the lower figure is told. That chain counts once all its hops are granted.
Its first quote leaves out the replays that were granted with it, so an estimate that is due then waits until the chain has made progress, or for a second. `done` is still the route's.

**Test.** `test_an_estimate_follows_the_replay_that_will_end_first` in `tests/test_estimates.py`, and `the_estimate_is_that_of_the_chain_that_will_be_done_first` in `replay_progress.rs`.

**Attacked.** Independently, by reading, and by running both tests once more on a loaded machine. No fault was found. A chain with a suspected or ungranted hop does not count, another chain starts afresh,
and a count beyond the total cannot overflow. A peer of the second chain that overstates its progress can make the estimate too low, as one of the route already could. No other world was tried.

**Cost.** Two estimates may be up to 4 s apart, where they were 2. If the second chain then fails, the estimate was too low, and the next is the route's again.
