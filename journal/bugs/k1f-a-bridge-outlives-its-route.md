# K1f. A hop that had left the route kept its bridge

**Status:** fixed

**How it showed.** By reading, in an attack on [K1e](k1e-a-replay-s-last-step-runs-over.md). No run has shown it.

**Cause.** A bridge passes a hop all the rows that the client has saved, and ended only at that hop's next status. A bridged hop that fell silent, left the route and came back in another chain was sent the
route's rows for one round trip. They counted as its own source's, so the awaited one could have given a token under a route that did not name the peer which computed it.

**Fix.** A hop's bridge ends when it leaves the route (`Replicas::switch`).

**Test.** `a_hop_that_leaves_the_route_is_no_longer_passed_all_its_rows` in `crates/protocol/src/client/pipeline/reconcile.rs`. It shows that the bridge outlived the route, and not a wrong token.

**Attacked.** Not yet.

**Cost.** A hop that returns across the same cut needs a new bridge.
