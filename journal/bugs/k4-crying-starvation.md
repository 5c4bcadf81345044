# K4. A stranger who says that it starves keeps newcomers off a peer that is in use

**Status:** open (strangers)

**How it showed.** A peer is half full, and a stranger says every 3 s that it starves for the whole KV cache. All of 20 newcomers are refused, until
the sessions that are there have ended. Repairs pass. The stranger can also provide the use itself. With one token in a replica at a second address, an
idle peer refuses 20 of 20 newcomers. [Repairs](k4-a-claim-to-starve-kept-repairs-out.md) are no longer kept out.

**Cause.** An honest long session says the very same, and is promised that newcomers are refused before it starves.

**Tried.** Peers with no replica of another address, and claims that can never fit, are now believed for 10 s only (S3). A time limit on the rest would break the promise to an
honest session that waits for long ones to end. Left to try: stop believing an address that does not come for the room once that is free. A stranger
would then need a new address each time that the peer has drained.

**Test.** `a_stranger_who_starves_for_the_whole_cache_does_not_keep_newcomers_from_a_peer_that_is_half_full` and
`a_stranger_with_one_token_at_a_second_address_does_not_starve_for_ever` in
`crates/protocol/tests/strangers/claims.rs`, all expected to fail.

**Cost.** None.

**Known issue.** In a public swarm, a stranger who claims to be waiting for room can keep new sessions off a peer for as long as it likes.
Sessions that already run on that peer go on.
