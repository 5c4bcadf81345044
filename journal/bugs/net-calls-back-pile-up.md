# Each crashed client left a connection behind, until a peer believed that it could not be dialed

**Status:** fixed

**Found by** an independent test of peers behind routers.

**How it showed.** After five to seven clients had been killed, 31 s apart, a peer dropped its connections and took a relay.

**Cause.** A broken connection starts a probe, whose call back is one more connection. Nodes that meet in the DHT kept all their connections to each other open. At eight the next call back was denied, and the prober was told that it had not been reached.

**Fix.** Only the two oldest connections to a node are kept, since each side sends on one. The others go idle and close. A call back that the caller's own limit denies is reported as refused, so the prober asks again.

**Test.** `further_connections_to_a_node_that_is_kept_are_closed` in `crates/net/src/node/tests/surplus.rs`.

**Cost.** None.
