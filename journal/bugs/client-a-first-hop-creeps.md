# A first hop could make a replay last as long as it liked

**Status:** fixed

**How it showed.** It said in each status that it had received and computed one more token. A replay of 400 advanced by 1.3 a second beside an idle
holder, and counted as progress.

**Cause.** Each time it seemed to have finished all that it had, which clears its overrun.

**Fix.** It is measured against all that the client has sent it (`client/replica/mod.rs`). So is any other replica that has answered without rows
which the client had sent before, with their time on the link allowed for.

**Test.** `a_first_hop_that_admits_to_one_more_token_each_time_is_left` in `crates/protocol/tests/strangers/random_worlds.rs`.

**Cost.** None.
