# K1f. A hop that had left the route kept its bridge

**Status:** fixed

**How it showed.** By reading, in an attack on [K1e](k1e-a-replay-s-last-step-runs-over.md). No run has shown it.

**Cause.** A bridge passes a hop all the rows that the client has saved, and ended only at that hop's next status. A bridged hop that fell silent, left the route and came back in another chain was sent the
route's rows for one round trip. They counted as its own source's, so the awaited one could have given a token under a route that did not name the peer which computed it.

**Fix.** Outside the route a bridge passed on only the rows of delivered tokens, which for embeddings and hidden states is none.
Ending the bridge when its hop leaves was tried first, and stalled sessions across many cuts.

Now that [a bridge keeps no log](../bridges.md), it does end then, and also when its source leaves.

**Test.** `a_bridge_passes_on_nothing_once_either_end_has_left_the_route` in `crates/protocol/src/client/pipeline/bridges.rs`.

**Cost.** Such a hop gets the awaited row only once it is in the route again.
