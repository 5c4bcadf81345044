# K1d. A peer that has left the route can still read the hop before it

**Status:** open (strangers)

**How it showed.** A replaced hop subscribes to its old source again, with its old capability token, and is sent every row.

**Cause.** A source checks a token against a secret that lasts as long as its replica. No spec says who may read.

**Tried.** Nothing yet. It changes no token, now that [K1](k1-a-departed-hop-changes-tokens.md) is fixed. A spec would have to name the readers, or
carry a new secret, and either changes the wire.

**Test.** `a_peer_that_has_left_the_route_can_no_longer_read_the_hop_before_it` in `crates/protocol/tests/strangers/departures.rs`, expected to fail.

**Cost.** None.

**Known issue.** A peer that has once served a session, even as a standby, can go on reading it after it has been replaced. Send a public swarm no
secrets.
