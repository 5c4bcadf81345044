# P9d. A replay's estimate can be far off

**Status:** fixed

**How it showed.** One case of P9. `replaying` said 43 s and took 1.2, or said 0 s and took 11.6. In the test it says 4.6 s and takes over 14, and later says 36 s
where a few are left.

**Cause.** `ReplayProgress::report` (`protocol/src/client/session/replay_progress.rs`) starts from the time on idle peers, and ignores the queue that
the peer quotes. When the first rows move at last, it takes the time in that queue for the replay's own speed.

**Fix.** The quoted queue is added to the estimate, and the time in it counts neither as the replay's speed nor as a standstill
(`ReplayProgress::on_queue`). In the test's world, waits of 15 to 16 s are now first said to take 12 to 15.

**Test.** `a_replay_takes_roughly_as_long_as_was_said` in `crates/lab/tests/simulation/notices.rs`. It dated an estimate to the end of a step of 100
ms, and so overlooked a token that came in the same step. That is corrected, with the same limits.

**Attacked.** Independently, on 10 fresh seeds each. It holds in the test's world, and with twice the sessions. Where the replays were those of several clients,
[some estimates were still far too low](p9i-estimates-beside-other-clients.md).

**Cost.** None.
