# K1d. A peer that had left the route could still read the hop before it

**Status:** fixed

**How it showed.** A replaced hop subscribed to its old source again, with its old capability token, and was sent every row.

**Cause.** A source checked a token against a secret that lasts as long as its replica. Nothing could take a token back.

**Fix.** Once a peer has no part in a pipeline, as a hop, a target or a standby, the client revokes each token that it gave it (`client/replica/readers.rs`). It repeats that before each
spec to the source until one is answered. The source ends that peer's streams, and refuses the token from then on. A peer that is taken back gets a token of the next generation, so
no message has to undo another.

**Test.** `a_peer_that_has_left_the_route_can_no_longer_read_the_hop_before_it` and
`a_revocation_that_is_lost_is_repeated_and_a_peer_that_is_taken_back_reads_with_a_new_token` in `crates/protocol/tests/strangers/departures.rs`.

**Attacked.** By reading. A revocation was sent only over an open connection. Without one it was dropped, and the answer to the next spec, which dials, passed for its
confirmation. It now dials too (`a_revocation_dials_its_source` in `client/replica/readers.rs`). One that a flooded source's rate limiter drops, just before it admits the spec, was still lost, which is [fixed](security-a-lost-revocation.md).

**Cost.** The protocol has changed, though no encoding has: an `Unsubscribe` from a replica's own client is a revocation. A peer of an earlier build ignores it, and refuses later generations'
tokens, so the client would carry those rows itself. That mix has not been run. A departure costs a message or two, and a peer that was away has to fetch the rows that it missed.
A later token has 48 secret bits, and not 64. A peer that keeps any part in the pipeline keeps all its tokens.
