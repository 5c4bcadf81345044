# One peer that says it is full can get a verified request refused

**Status:** open (strangers)

**How it showed.** In about one of 5,000 random worlds the request ended at once with `busy`, beside two idle holders of every block. In one of 12,000 an ordinary request did, which is not traced.

**Cause.** One side had taken both honest holders of some block. The only one left to the other side said that it was full, and a newcomer is refused
at once for that.

**Tried.** A session under way now has its holders shared out anew after 2 s. Left to try: do that for a newcomer before it is refused, without
slowing the refusals of a swarm that is really full.

**Test.** `a_peer_that_says_it_is_full_does_not_get_a_verified_request_refused` and `nor_an_ordinary_one` in
`crates/protocol/tests/strangers/random_worlds.rs`, expected to fail.

**Cost.** None.

**Known issue.** Where a block has only two other holders, a peer that says it is full can get a verified request refused as busy, and seldom an ordinary one.
