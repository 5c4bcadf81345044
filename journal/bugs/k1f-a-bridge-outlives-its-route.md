# K1f. A hop that had left the route kept its bridge

**Status:** open (answers)

**How it showed.** By reading, in an attack on [K1e](k1e-a-replay-s-last-step-runs-over.md). No run has shown it.

**Cause.** A bridge passes a hop all the rows that the client has saved, and ended only at that hop's next status. A bridged hop that fell silent, left the route and came back in another chain was sent the
route's rows for one round trip. They counted as its own source's, so the awaited one could have given a token under a route that did not name the peer which computed it.

**Tried.** Ending the bridge when its hop leaves stalled sessions across many cuts. 913d11d3 has it pass on only the rows of delivered tokens, and passed all tests. It rests on
K1e's fix, and by reading does not cover embeddings.
It was undone with four other fixes, as [the gate failed with them](../audit.md#five-fixes-that-were-undone).

**Test.** `outside_the_route_a_bridge_passes_on_no_row_of_an_undelivered_token` in `crates/protocol/src/client/pipeline/reconcile.rs`, expected to fail.

**Cost.** None.

**Known issue.** By reading, a lying peer that has just left your route can also change a token after a cut between two peers of the chain. No run has shown it. Use `--verify`, or a private swarm.
