# S13e. A crowd that came in person once was passed on for minutes

**Status:** fixed

**How it showed.** In an attack on [S13](s13b-invented-peers-delay-sessions.md)'s fix. 1,000 identities pinged a peer once each, from one address, and never answered. After 3 minutes the
peer still named 819 of them to its clients.

**Cause.** Only peers that gossip had brought were checked as a crowd. Those that had come in person were left to the probes, which find two in a round.

**Fix.** A peer notes from which address each new or returning peer has called (`membership/member/callers.rs`). Once 16 have come from one within 20 s, it pings six at random. Unless two
answer, it reports them all down. Only an answer that comes after the ping counts, and the address is checked again while more come.

**Test.** `a_crowd_that_comes_in_person_once_and_never_answers_is_soon_found_out` and the two after it in `crates/protocol/tests/strangers/false_adverts.rs`.

**Attacked.** Independently. It held against 3,000 identities, against ten addresses, and against 300 that came too slowly to count as a crowd. It did not hold if each identity was gossiped
about just before it called, or if they called from 100 addresses. The first is fixed too: [S13g](s13g-a-crowd-that-is-announced-and-then-calls.md).

**Cost.** Six pings in 10 s while many peers join from one address. If those are too busy to answer, they are reported down once, and refute that.
