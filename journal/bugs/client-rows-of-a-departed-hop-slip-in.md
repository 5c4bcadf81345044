# Rows of a hop that had left the route could still pass for confirmed

**Status:** fixed

**How it showed.** In one of 15,000 random worlds a wrong token came under a route without the liar. An honest peer had two replicas, one of them fed
by the liar, and a reader was moved from that one to the other.

**Cause.** A reader knew its source only by the peer, so the old replica's rows, which were still on their way, counted as the new one's. Reading the
code showed a second way: an orphan is opened anew with its trusted rows, which may reach beyond the last token, and its first source was taken to
stand for them all.

**Fix.** A reader drops rows that answer a subscription to an earlier source (`server/replica/inputs.rs`). A parent's rows for undelivered tokens
await confirmation like any others (`client/replica/mod.rs`).

**Test.** `rows_of_an_earlier_source_on_the_same_peer_are_not_taken_for_the_present_one_s` in `crates/protocol/tests/strangers/departures.rs`;
`a_row_for_an_undelivered_token_that_a_replica_has_from_its_parent_awaits_confirmation` in `crates/protocol/src/client/pipeline/reconcile.rs`.

**Attacked.** Independently, on 17,800 random worlds whose liar forges or plants rows and also lies about its source, its progress or its
confirmations. Most had frozen peers or cuts between peers, so that the client carried rows. No token was wrong from outside the route. Some with cuts
[were slow](p9f-many-bridges.md).

**Cost.** The dropped rows are sent again.
