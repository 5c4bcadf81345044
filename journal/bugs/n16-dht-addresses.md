# N16. One identity made all of a node's DHT answers unreadable

**Status:** fixed

**How it showed.** After 5,000 hellos, each with another address, a bootstrap node's answers had 315 kB, which no reader accepts.

**Cause.** Each hello added an address to its sender's entry in the routing table, and so did each address at which Kademlia reached it.

**Fix.** An entry keeps its two latest addresses. One that the node was told to join by is never dropped for a newer one.

**Test.** `a_node_that_names_ever_new_addresses_is_known_by_its_latest` in `crates/net/src/node/tests/strangers.rs`.

**Attacked.** By reading both ways in which an entry gains an address. Each is followed by the cut.

**Cost.** None.
