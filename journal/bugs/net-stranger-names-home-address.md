# A stranger could make a peer behind a router announce its address at home

**Status:** fixed

**How it showed.** By reading the rules of [K4](k4-address-changes.md). A prober that answered `192.168.1.5`, which is easy to guess, was believed.
The peer then gave up its forwarded port or its relay, and nobody outside could reach it. An honest neighbour on the same network would have said the
same.

**Cause.** A stranger was believed about any address that the machine calls it from. Behind a router, that is the private one.

**Fix.** A node at a public address is never believed to have seen a private one, at the start or later. And no stranger moves a peer whose last
address was public to a private one.

**Test.** `a_stranger_cannot_make_a_peer_on_the_internet_announce_the_address_that_it_has_at_home` in `crates/net/src/reach/address_watch.rs`, and
`no_node_on_the_internet_can_have_seen_a_private_address` in `probe.rs` beside it.

**Attacked.** Loopback, unspecified and mapped addresses are not believed, by reading. [One of the other IP version](net-stranger-names-the-other-ip-version.md) was.

**Cost.** A peer that moves from the internet into a swarm's own network, and finds none of the nodes that it joined by, takes a relay there.
