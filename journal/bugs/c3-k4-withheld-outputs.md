# C3, K4. A last hop could withhold its outputs for good

**Status:** fixed

**How it showed.** It sent nothing, and said in each status that it had computed one more position. A scoring or embedding request's last hop did not
even have to say that.

**Cause.** Its work was measured by its own figures, and a tap's outputs were never awaited.

**Fix.** Positions beyond the one that the client waits for count as no progress. A tap's last hop is measured by the rows that have arrived, each
with its time on the link (`client/replica/delay.rs`).

**Test.** `a_last_hop_that_sends_nothing_and_says_each_time_that_it_has_computed_one_more_is_left` and the test after it, in
`crates/protocol/tests/strangers/holdups.rs`.

**Attacked.** Random worlds with one liar (`crates/protocol/tests/strangers/random_worlds.rs`) found that [a first hop could
creep](client-a-first-hop-creeps.md), that [a successor inherited blame](client-a-successor-inherits-blame.md), and that [blame still ended with its
replica](client-a-session-returns-to-a-peer-that-held-it-up.md).

**Cost.** None.
