# K4. A stranger who claims to be waiting for room can keep new sessions off a peer

**Status:** open (strangers)

**How it showed.** A peer is half full, and a stranger says every 3 s that it starves for the whole KV cache. All of 20 newcomers are refused, until
the sessions that are there have ended. The stranger can also provide the use itself, with a session at a second address that has a token every 3 s, or
with an eighth of the cache.

In random worlds with one lying client (`crates/protocol/tests/strangers/lying_clients.rs`), the liar got a first request refused in 7,264 of 40,000 fresh seeds, by its claims or by
filling a peer. Each was served once the liar had left. No token was wrong, and no later one took 10 s. In an earlier 29,000, one did (seed 112118, at that time): a verified session
had spent 4.5 s on sharing out its holders, and its repair then gave way to the liar's claims for as long again.

**Cause.** An honest long session says the very same, and is promised that newcomers are refused before it starves. If its holder has died, this peer has never
seen it. So until the room is free, a stranger can send each message that such a session sends, and a peer that lets a newcomer in for the one does so
for the other. No rule at the peer keeps both promises. It would take a proof of the session's past that free identities cannot give each other.

**Tried.** What can be told apart is fixed: claims on [an idle peer](s3a-one-token-proved-starving.md), claims beside [replicas that have
stopped](k4-one-idle-token-proved-starving.md), and the harm to [repairs](k4-a-claim-to-starve-kept-repairs-out.md). Two more rules were thought through, and not built:

- A time limit, or letting in the newcomers that will end first. Either admits a newcomer past an honest session that starves, which
  `strangers_who_say_they_starve_keep_newcomers_out_for_long_only_where_room_is_short` and the lab's promise 5 forbid.
- To stop believing an address that does not come for the room once that is free. An honest client tells every holder of a block, and comes to one at most.
  One that waits in a queue comes to none. And a stranger need only fall silent whenever the peer has drained.

**Test.** `a_stranger_who_starves_for_the_whole_cache_does_not_keep_newcomers_from_a_peer_that_is_half_full` and
`a_stranger_with_a_slow_session_at_a_second_address_does_not_starve_for_ever` in `crates/protocol/tests/strangers/claims.rs`, both expected to fail.

**Cost.** None.

**Known issue.** In a public swarm, a stranger who claims to be waiting for room can keep new sessions off a peer for as long as it likes.
Sessions that already run on that peer go on, and repairs wait 3 s.
