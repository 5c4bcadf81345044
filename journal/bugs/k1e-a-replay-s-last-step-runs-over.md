# K1e. A replay could carry a departed hop's row for an undelivered token into the next route

**Status:** fixed

**How it showed.** In the fuzzer's seed 3103700, at 7f485e4, a session moved to a new chain at the end of its prefill. Its first token rested on a row of the old first hop, which the new one never
confirmed. The token was exact, as both were honest. A liar in the old one's place could have changed it under a route that did not name it, as in [K1](k1-a-departed-hop-changes-tokens.md).

**Cause.** The client replays saved rows to a replica behind another source only as far as tokens have come of them. But `Replica::feed` (`protocol/src/client/replica/mod.rs`) held only bulk to that end.
The last two rows go as a step, and ran over it by one. By reading there was a second way: when a hop left the route, a replica that went on reading it kept its share until its next spec, and
could be sent the successor's row meanwhile.

**Fix.** A step ends with the client's share too. When a hop leaves, the shares behind it are cut back with its saved rows (`drop_rows_of_leavers`).

**Test.** `the_last_step_of_a_replay_ends_with_the_client_s_share` and `a_share_loses_the_rows_of_undelivered_tokens_when_their_hop_leaves_the_route` in `crates/protocol/src/client/pipeline/reconcile.rs`.

**Attacked.** Not yet.

**Cost.** That one row now comes from the replica's source.
