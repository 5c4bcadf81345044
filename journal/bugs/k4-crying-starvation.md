# K4. A stranger who says that it starves keeps newcomers off a peer that is in use

**Status:** open (strangers)

**How it showed.** A peer is half full, and a stranger says every 3 s that it starves for the whole KV cache. All of 20 newcomers are refused, until
the sessions that are there have ended. Repairs pass.

**Cause.** An honest long session says the very same, and is promised that newcomers are refused before it starves.

**Tried.** Idle peers, and claims that can never fit, are now believed for 10 s only (S3). A time limit on the rest would break the promise to an
honest session that waits for long ones to end. Left to try: stop believing an address that does not come for the room once that is free. A stranger
would then need a new address each time that the peer has drained.

**Test.** `a_stranger_who_starves_for_the_whole_cache_does_not_keep_newcomers_from_a_peer_that_is_half_full` in
`crates/protocol/tests/strangers/claims.rs`, expected to fail.

**Cost.** None.

**Known issue.** In a public swarm, a stranger who claims to be waiting for room can keep new sessions off a busy peer until its sessions have ended,
again and again. Running sessions are not affected.
