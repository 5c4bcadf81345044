# K1e. A replay could carry a departed hop's row for an undelivered token into the next route

**Status:** fixed

**How it showed.** In the fuzzer's seed 3103700, at 7f485e4, a session moved to a new chain at the end of its prefill. Its first token rested on a row of the old first hop, which the new one never
confirmed. The token was exact, as both were honest. A liar in the old one's place could have changed it under a route that did not name it, as in [K1](k1-a-departed-hop-changes-tokens.md).

**Cause.** The client replays saved rows to a replica behind another source only as far as tokens have come of them. But `Replica::feed` (`protocol/src/client/replica/mod.rs`) held only bulk to that end.
The last two rows go as a step, and ran over it by one. By reading there was a second way: when a hop left the route, a replica that went on reading it kept its share until its next spec, and
could be sent the successor's row meanwhile.

**Fix.** `allowed_end` (`protocol/src/client/pipeline/flow.rs`) decides at each sending how far a replica may be fed, and steps keep to that as bulk does. A replica whose last
source is not in the route gets only the rows of delivered tokens, whatever share its last spec gave it. For embeddings and hidden states nothing has been delivered, so it gets none.

An earlier fix, a231d657, cut the shares back when a hop left. It was undone, as [the gate failed with it](../audit.md#five-fixes-that-were-undone), for a cause that was never traced.
This one landed together with [taps and copies](../copies.md).

**Test.** `the_last_step_of_a_replay_ends_with_the_client_s_share`, `a_replica_that_still_reads_a_departed_hop_is_not_sent_its_successor_s_row` and
`of_hidden_states_no_row_has_been_delivered_so_none_goes_to_the_reader_of_a_departed_hop` in `crates/protocol/src/client/pipeline/flow.rs`.

**Cost.** None was measured apart from taps and copies.
