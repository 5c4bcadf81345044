# C4. A chat could not fail over to an idle holder with a smaller KV cache

**Status:** fixed

**How it showed.** A chat of 3,105 positions lost its holder of 8,192. Another of 4,096 was idle, and was never asked.

**Cause.** A holder was no choice unless its cache took the session's length plus 1,024.

**Fix.** A session that finds no holder asks only for the room that the holders who answer have (`fit_room_to_holders` in
`client/session/limit.rs`), and looks again at each token. When it fills that, it [waits under `capacity`](limits-a-pause-ends-an-answer.md).

**Test.** `a_chat_goes_on_through_an_idle_holder_that_has_room_for_990_more_tokens` and `a_chat_that_fills_the_largest_holder_that_answers_waits_there_for_the_lost_one`
in `crates/protocol/tests/strangers/holdups.rs`.

**Cost.** Such a failover begins after 1 s.
