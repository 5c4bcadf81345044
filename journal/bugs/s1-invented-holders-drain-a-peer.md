# S1. One gossip message closed a swarm for up to eight hours

**Status:** fixed

**How it showed.** Three adverts of peers that did not exist named a sole holder's span, and a relay 65 s away. The holder thought itself redundant,
and refused every session while it waited for them to confirm its move: 525 s, or hours with far coordinates.

**Cause.** The wait came from the adverts' own figures, which nothing bounded. And the holder began to drain before any of those it counted on had
answered.

**Fix.** An advert is ignored if its round trip to a relay, its height or a coordinate passes 2 s, and honest peers cut theirs to that. A dial and an
answer are reckoned at 6 s at most.

**Test.** `one_gossip_message_does_not_keep_a_sole_holder_draining` and `an_advert_that_is_too_far_away_is_refused_and_no_honest_peer_makes_one` in
`crates/protocol/tests/strangers/false_adverts.rs`.

**Cost.** A peer that takes more than about 7 s to be dialed and to answer is reported down, until it answers. The encoding is unchanged.
