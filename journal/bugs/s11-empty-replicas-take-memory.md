# S11. Empty replicas took memory beyond `--memory`

**Status:** fixed

**How it showed.** 8,099 replicas of length 0, each sent eight rows with a wrong hash, took a peer with `--memory 300MB` from 202 to 320 MB while its
KV cache was empty.

**Cause.** A peer counts the rows in a log, but every log kept room for eight more, also after it had refused them.

**Fix.** Refused rows leave no room behind, and a log keeps room for at most twice its rows and one more (`activation_log.rs`). S13 limits how many
empty replicas there can be.

**Test.** `rows_that_were_refused_leave_no_memory_behind` in `crates/protocol/tests/strangers/claims.rs`;
`a_log_never_keeps_room_for_many_more_rows_than_it_has` in `crates/protocol/src/activation_log.rs`.

**Cost.** Three more allocations for the first rows of a log.
