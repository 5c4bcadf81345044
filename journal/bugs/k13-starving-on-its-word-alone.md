# K13. A peer that has room lets newcomers pass a session that starves

**Status:** open (admission)

**How it showed.** A verified session that waited for a second chain was passed after 10 s. When holders returned, newcomers led by up to 15 s.

**Cause.** A peer keeps newcomers out for as long as its own state bears a claim to starve out, and otherwise for `UNPROVEN_STARVING`, 10 s
(`Reputation::believes_starving` in `protocol/src/server/reputation.rs`). Nor does a session in a queue make that claim in its first 6 s. The fuzzer's seed 1109658 had such a session: it was verified, and
waited 40 s for its chains while other holders had room.

**Tried.** Passing [at a heal](w3-k13-overtaken.md), [on other peers than the session's own](w3b-a-peer-that-no-absentee-used.md) and [when a holder returns](admission-a-returned-holder-serves-newcomers-first.md) is fixed.
The rest cannot be, unless anybody may close a swarm. Take a peer with room, and a client that says once a second that it starves, but does not take that room. In one world the client is honest, and cannot
use the peer: it lacks a second holder, say. In another it is a stranger with no session. The peer gets the same messages in both, so it must do the same. The test below asks it to refuse a newcomer
after 20 s. `no_size_of_claim_to_starve_closes_an_idle_peer_for_long` (`crates/protocol/tests/strangers/claims.rs`) asks it not to.

No proof from other holders tells the two apart. A stranger gets true, signed refusals from all of them by asking for more room than they have free, and can sign more as a holder of its own.
Nor would the refusal help the honest session, as the room that the newcomer takes is room that it was not using.

**Test.** `a_session_that_starves_beside_a_peer_with_room_is_not_passed_there` in `crates/protocol/tests/strangers/absentees.rs`, expected to fail.

**Cost.** None.

**Known issue.** A peer that has room keeps newcomers out for only 10 s for a waiting session that it cannot serve, so a new request can be served first.
