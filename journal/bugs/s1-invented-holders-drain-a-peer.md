# S1. One gossip message closed a swarm for up to eight hours

**Status:** fixed

**How it showed.** Three adverts of peers that did not exist named a sole holder's span, and a relay 65 s away. The holder thought itself redundant,
and refused every session while it waited for them to confirm its move: 525 s, or hours with far coordinates.

**Cause.** The wait came from the adverts' own figures, which nothing bounded. And the holder began to drain before any of those it counted on had
answered.

**Fix.** An advert is ignored if its round trip to a relay, its height or a coordinate passes 2 s, and honest peers cut theirs to that. A dial and an
answer are reckoned at 6 s at most. A draining peer waits at most 3 s for a confirmation. For ten minutes after a drain in vain, it probes the other
claimants of its blocks while it still serves, and drains only if the move holds up without those that have not answered (`placement/witnesses.rs`).
After each such drain it puts off moves that close no hole for twice as long, up to 5 minutes. [The first drain](s1b-one-drain-in-vain.md) was ended later.
Both limits on waits stretch to 48 times the node's own shortest round trip, which no stranger can raise, so a swarm of very slow links still works.

**Test.** `one_gossip_message_does_not_keep_a_sole_holder_draining`, `a_stream_of_invented_holders_makes_a_sole_holder_drain_only_once`,
`holders_that_answer_only_until_a_peer_drains_make_it_drain_ever_more_seldom` and
`an_advert_that_is_too_far_away_is_refused_and_no_honest_peer_makes_one` in `crates/protocol/tests/strangers/false_adverts.rs`.

**Cost.** After a drain in vain, a few pings before each move, and one more review (3 s) if their answers take over 1.5 s. A peer that takes more than about 7 s to be dialed
and to answer is reported down, until it answers. The encoding is unchanged.
