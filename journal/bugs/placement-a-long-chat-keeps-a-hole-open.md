# One long chat kept a hole open for four minutes, and a move ended a chat with no limit

**Status:** fixed

**Found by** an independent test of swarms at their defaults, on real processes.

**How it showed.** Three peers held 0..3, 3..9 and 6..12, and the first died under a chat with a prompt of 9,000 tokens. The middle one could have slid, and the chat would have fitted. It waited 254 s, and new requests got `no_holder`.
The other way round, a large peer moved into the hole of a holder that was paused for 50 s. A chat with no `max_tokens` then ended with `context_length_exceeded` at the 4,096 positions of the holder that stayed.

**Cause.** [A peer stayed](placement-a-move-ends-a-long-answer.md), even beside a hole, for a session that it expected to outgrow the other holders. It had to guess the session's length and its number of chains.
A high guess closed the swarm, for a session that the same hole had stalled. A low one ended the answer, because its client waited for a large holder that was silent, and not for one that had moved.

**Fix.** Nobody guesses. A hole goes before any session, so the peer moves. The client knows when its session has outgrown the holders that are left, and waits for one that has moved away as it does for a silent one
(`Membership::former_holders`). Once the hole's holder is back, the large peer is spare, and moves back to where KV cache is short.

**Tried.** By reasoning only. Counting the chains that the session would have after the move mends the first story, but a longer prompt closes the swarm again. Dropping the rule alone lets a pause end long answers again.

**Test.** `a_peer_closes_a_hole_at_once_although_only_it_can_cache_a_session` in `crates/protocol/src/placement/cache_tests.rs`, and
`an_answer_that_a_move_has_left_to_a_small_holder_waits_for_the_large_one_to_move_back` in `crates/lab/tests/simulation/placement.rs`.

**Cost.** Such a session replays a hop at each move. If the hole's holder never returns, it is told `capacity` until 240 s after the move, and only then gets its error.
