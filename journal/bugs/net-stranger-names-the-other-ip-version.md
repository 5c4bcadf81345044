# A stranger could make a peer announce an IPv6 address at which it does not listen

**Status:** fixed

**How it showed.** By reading [the rules of belief](net-stranger-names-home-address.md), and then in a test of them. A stranger who is asked over IPv6 could move a peer that listens on IPv4 out of everybody's reach.

**Cause.** A stranger was believed about any address that the machine calls it from, of either version.

**Fix.** Only about one of the version that the peer listens on, at the start and later.

**Test.** `a_stranger_cannot_make_a_peer_announce_its_address_of_the_other_ip_version` in `crates/net/src/reach/address_watch.rs`.

**Attacked.** Only read. Nothing was found.

**Cost.** None.
