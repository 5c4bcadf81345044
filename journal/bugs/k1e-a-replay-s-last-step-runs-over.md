# K1e. A replay could carry a departed hop's row for an undelivered token into the next route

**Status:** fixed

**How it showed.** In the fuzzer's seed 3103700, at 7f485e4, a session moved to a new chain at the end of its prefill. Its first token rested on a row of the old first hop, which the new one never
confirmed. The token was exact, as both were honest. A liar in the old one's place could have changed it under a route that did not name it, as in [K1](k1-a-departed-hop-changes-tokens.md).

**Cause.** The client replays saved rows to a replica behind another source only as far as tokens have come of them. But `Replica::feed` (`protocol/src/client/replica/mod.rs`) held only bulk to that end.
The last two rows go as a step, and ran over it by one. By reading there was a second way: when a hop left the route, a replica that went on reading it kept its share until its next spec, and
could be sent the successor's row meanwhile.

**Fix.** A step ends with the client's share too. When a hop leaves, the shares behind it are cut back with its saved rows (`drop_rows_of_leavers`).

**Test.** `the_last_step_of_a_replay_ends_with_the_client_s_share` and `a_share_loses_the_rows_of_undelivered_tokens_when_their_hop_leaves_the_route` in `crates/protocol/src/client/pipeline/reconcile.rs`.

**Attacked.** Independently, on 7,000 fresh seeds (3200000..3207000; 5,000 with `--liars`, 2,000 of those also `--patient`). None had a wrong token, a false route or a session that never went on.
Four failed otherwise: 3202633 (`--liars`) and 3206138 (both flags) as `overtaken`, 3203990 as `not_explicit`, and 3206899 (both flags) as `long_wait`. All but 3206138 fail so on an earlier build too. None was traced.

By reading, a share that is cut back cannot hang a session: a hop of the new route is rewired at once, and any other is told the new end with its next spec. `skip_to` only leaves rows out, and never the awaited one.

Reading found one more way, [by a bridge](k1f-a-bridge-outlives-its-route.md), which is fixed too.

**Cost.** That one row now comes from the replica's source.
