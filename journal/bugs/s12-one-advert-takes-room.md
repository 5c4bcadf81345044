# S12. One advert takes two thirds of a peer's room

**Status:** open (strangers)

**How it showed.** An invented holder with twice the KV cache of all the others makes each keep 67% in reserve for its loss. A peer takes 5 sessions
instead of 15.

**Cause.** The reserve is worked out from adverts alone.

**Tried.** Counting a holder with over a quarter of a block's KV cache only once it has been heard from, and pinging it until then (11f0b2c, 0487a0d and
7b0d3eb), made the test pass. It was undone, for the reason that [S1b](s1b-one-drain-in-vain.md) gives. It did not stop a stranger who keeps a connection
and answers pings, which takes the proof of holding that [S10](s10-posers-move-the-last-holder.md) needs.

**Test.** `one_advert_does_not_take_two_thirds_of_a_peer_s_room` in `crates/protocol/tests/strangers/false_adverts.rs`, expected to fail.

**Cost.** None.

**Known issue.** In a public swarm, a stranger who poses as a very large holder can make peers keep up to two thirds of their KV cache from new
sessions. Running sessions and repairs are not affected.
