# K1e. A replay could carry a departed hop's row for an undelivered token into the next route

**Status:** open (answers)

**How it showed.** In the fuzzer's seed 3103700, at 7f485e4, a session moved to a new chain at the end of its prefill. Its first token rested on a row of the old first hop, which the new one never
confirmed. The token was exact, as both were honest. A liar in the old one's place could have changed it under a route that did not name it, as in [K1](k1-a-departed-hop-changes-tokens.md).

**Cause.** The client replays saved rows to a replica behind another source only as far as tokens have come of them. But `Replica::feed` (`protocol/src/client/replica/mod.rs`) held only bulk to that end.
The last two rows go as a step, and ran over it by one. By reading there was a second way: when a hop left the route, a replica that went on reading it kept its share until its next spec, and
could be sent the successor's row meanwhile.

**Tried.** a231d657 ends a step with the client's share too, and cuts the shares back when a hop leaves. That mended the seed, and 60,000 seeds of the fuzzer then had no false route.
It was undone with four other fixes, as [the gate failed with them](../audit.md#five-fixes-that-were-undone).

**Test.** `the_last_step_of_a_replay_ends_with_the_client_s_share` in `crates/protocol/src/client/pipeline/reconcile.rs`, expected to fail.

**Cost.** None.

**Known issue.** Very rarely, a lying peer that has just left your route can still change one token, which then comes under a route that does not name it. Use `--verify`, or a private swarm.
