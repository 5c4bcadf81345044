# A false address for a node kept a peer from dialing its true one

**Status:** fixed

**How it showed.** A stranger's message had a peer dial an honest node at an address where nobody answers. An honest message for that node, with its true address, was then lost.
The stranger could repeat that for as long as the two had no connection.

**Cause.** There was one dial for each node. Later messages joined it whatever address they named, and failed with it.

**Fix.** Each address that is named is dialed, within the [limit on dials](s13-pending-dials.md). The messages are given up when the last of those dials has failed, or at the first failure after 10 s.

**Test.** `a_false_address_for_a_node_does_not_keep_a_peer_from_dialing_its_true_one` in `crates/net/src/node/tests/strangers.rs`.

**Attacked.** A stranger could still have the waiting messages dropped (`net-a-refused-circuit-drops-others-messages.md`), or put off (`net-a-late-true-address-waits-for-lies.md`).

**Cost.** A node that has moved may be dialed at its old address and its new one at once. A message still rests on a dial that Kademlia has begun, whose address a DHT answer gave.
