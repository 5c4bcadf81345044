# P9d. A replay's estimate can be far off

**Status:** open (notices)

**How it showed.** `replaying` said 43 s and took 1.2, or said 0 s and took 11.6. In the test it says 4.6 s and takes over 14, and later says 36 s
where a few are left.

**Cause.** `ReplayProgress::report` (`protocol/src/client/session/replay_progress.rs`) starts from the time on idle peers, and ignores the queue that
the peer quotes. When the first rows move at last, it takes the time in that queue for the replay's own speed.

**Tried.** Only traced. The fix: add the quoted queue to the estimate, and measure speed only from the first row that moves.

**Test.** `a_replay_takes_roughly_as_long_as_was_said` in `crates/lab/tests/simulation/known_issues/notices.rs`, expected to fail.

**Cost.** None.

**Known issue.** While several sessions are being replayed on one peer, the time that is said to be left can be wrong by half a minute.
