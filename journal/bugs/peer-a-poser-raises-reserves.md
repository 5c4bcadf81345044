# A stranger who answers pings can take two thirds of a peer's room

**Status:** open (strangers)

**How it showed.** As in S12, but the stranger keeps a connection and answers pings. The peer takes 5 sessions instead of 15.

**Cause.** A peer keeps room for the loss of the largest holder of its blocks, and cannot tell whether that one holds anything.

**Tried.** Invented holders no longer count (S12). Sparing only the KV cache that a holder says is in use would not help, as that is its word too.
Left to try: the proof of holding that S10 needs.

**Test.** `a_stranger_who_answers_pings_and_computes_nothing_does_not_take_two_thirds_of_a_peer_s_room` in
`crates/protocol/tests/strangers/false_adverts.rs`, expected to fail.

**Cost.** None.

**Known issue.** In a public swarm, a stranger who poses as a very large holder can make peers keep up to two thirds of their KV cache from new
sessions. Running sessions and repairs are not affected.
