# C11. A hop could make its client save rows up to the end of the context

**Status:** fixed

**How it showed.** A session of ten tokens kept 1,048,001 rows.

**Cause.** A saved log took any rows within the request's limit.

**Fix.** The client keeps no outputs beyond what a ring may run ahead.

**Test.** `a_client_saves_no_rows_far_beyond_its_session_s_end` in `crates/protocol/tests/strangers/holdups.rs`.

**Attacked.** Random worlds with one liar (`crates/protocol/tests/strangers/random_worlds.rs`) found that [dropping whole messages could hang a
session](client-planted-rows-hide-true-ones.md). The client now cuts them short.

**Cost.** None.
