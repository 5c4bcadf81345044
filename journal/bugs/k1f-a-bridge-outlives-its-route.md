# K1f. A hop that had left the route kept its bridge

**Status:** fixed

**How it showed.** By reading, in an attack on [K1e](k1e-a-replay-s-last-step-runs-over.md). No run has shown it.

**Cause.** A bridge passes a hop all the rows that the client has saved, and ended only at that hop's next status. A bridged hop that fell silent, left the route and came back in another chain was sent the
route's rows for one round trip. They counted as its own source's, so the awaited one could have given a token under a route that did not name the peer which computed it.

**Fix.** Outside the route, a bridge passes on only the rows of delivered tokens (`Replica::feed`). A first version ended the bridge when its hop left. Two worlds of
`a_session_whose_peers_reach_only_its_client_goes_on_within_ten_seconds` then failed, so it was replaced.

**Test.** `outside_the_route_a_bridge_passes_on_no_row_of_an_undelivered_token` in `crates/protocol/src/client/pipeline/reconcile.rs`. It shows the row that was sent, and not a wrong token.

**Attacked.** Not yet.

**Cost.** Such a hop gets the awaited row only once it is in the route again.
