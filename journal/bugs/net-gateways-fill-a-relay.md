# Gateways took a relay's places, and shut a holder out

**Status:** fixed

**Found by** an independent test of peers behind routers.

**How it showed.** Nine friends behind routers each ran a peer and a gateway. The ninth peer found no room at the only relay, and requests got `no_holder`.

**Cause.** A gateway keeps in touch with its swarm as a relayed peer without blocks, and a relay gave its places to whoever came first.

**Fix.** Such a member says in its request that it gives way. A full relay takes its place back for any other peer, and gives it none. Reserving nothing was rejected: a member without an address has no holes punched to it, and those carry a gateway through the loss of the last relay.

**Test.** `a_gateway_leaves_its_place_at_a_relay_to_a_holder` in `tests/test_without_founder.py`, and `a_guest_that_gives_way_has_a_place_only_while_no_other_needs_it` in `crates/net/src/circuit/relay.rs`.

**Cost.** One optional field on the wire. An older relay ignores it.
