# A command that was slow to join is refused later than 30 s

**Status:** fixed

**How it showed.** In the audit's `trio:101`, `relay generate` started while every peer was cut off or down. It took about 5.5 s to join, and was refused 33.5 s
after its start.

**Cause.** `LATEST_REFUSAL`, 28 s, counted from when the session was asked for. `relay/src/generate.rs` asks only after `client_options` has found the swarm,
or has given up on it and fallen back on remembered peers. A gateway has joined before it takes requests, and `relay chat` before it takes a line, so their users are not affected.

**Fix.** The command times its search for the swarm (`Swarm::search_time`), and the client counts that towards its first session's deadline (`Client::ask_after`). Opening the model and fetching its tokenizer do not count.
Of a longer search only 20 s do, so that a swarm which has answered at last gets 8 s to serve.

**Test.** `test_a_command_that_was_slow_to_join_is_still_refused_within_thirty_seconds` in `tests/test_faults.py`.

**Attacked.** Independently, by reading only. After a search of 14 s or more, a client that is holding newcomers back refuses at once, without the 8 s. That is explicit and in time.

**Cost.** After a slow start, a hole or a queue is waited out for that much less time.
