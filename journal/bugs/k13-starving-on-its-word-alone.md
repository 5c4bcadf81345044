# K13. A peer that has room lets newcomers pass a session that starves

**Status:** open (admission)

**How it showed.** A verified session that waited for a second chain was passed after 10 s. When holders returned, newcomers led by up to 15 s.

**Cause.** A peer keeps newcomers out for as long as its own state bears a claim to starve out, and otherwise for `UNPROVEN_STARVING`, 10 s
(`Reputation::believes_starving` in `protocol/src/server/reputation.rs`). Nor does a session in a queue make that claim in its first 6 s.

**Tried.** Nothing. To a peer with room such a session is the same as a stranger who cries starvation, and believing that would let anybody close a
swarm. It needs proof, such as the other holders' signed refusals, which is a change of the protocol. Passing [at a heal](w3-k13-overtaken.md) is fixed.

**Test.** `a_session_that_starves_beside_a_peer_with_room_is_not_passed_there` in `crates/protocol/tests/strangers/absentees.rs`, expected to fail.

**Cost.** None.

**Known issue.** A peer that has room keeps newcomers out for only 10 s for a waiting session that it cannot serve, so a new request can be served first.
