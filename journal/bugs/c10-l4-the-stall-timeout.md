# C10, L4. `--stall-timeout` ended replays that advanced, and did not end a wait for the first token

**Status:** fixed

**How it showed.** A session whose only holder's compute hung reported `progress` for ever. And an answer whose replay had queued behind another was
ended as `busy` while its `replaying` counted up.

**Cause.** The time-out was held against the time since the last token, and only under a notice that names blocks.

**Fix.** One clock for every wait, which runs from its last progress (`client/session/standstill.rs`): a token, a rise in the positions that have
passed every block, or a repair's quoted queue that shrinks. A replay that starts again counts only three times. A chain that has been neither lost
nor refused gets at least 30 s, since one batch shows no progress until it ends.

**Test.** `a_first_token_that_makes_no_progress_ends_at_the_stall_timeout` in `crates/protocol/tests/strangers/holdups.rs`;
`a_replay_that_advances_or_queues_behind_one_that_does_outlasts_the_stall_timeout` in `crates/lab/tests/simulation/recovery.rs`.

**Cost.** None.
