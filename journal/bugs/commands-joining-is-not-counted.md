# A command that was slow to join is refused later than 30 s

**Status:** open (admission)

**How it showed.** In the audit's `trio:101`, `relay generate` started while every peer was cut off or down. It took about 5.5 s to join, and was refused 33.5 s
after its start.

**Cause.** `LATEST_REFUSAL`, 28 s, counts from when the session is asked for. `relay/src/generate.rs` asks only after `client_options` has found the swarm,
or has given up on it and fallen back on remembered peers. A gateway has joined before it takes requests, so its callers are not affected.

**Tried.** Only traced. Left to try: let `Client` be told how long its first request has already waited, leaving out any fetch of a tokenizer.

**Test.** `test_a_command_that_was_slow_to_join_is_still_refused_within_thirty_seconds` in `tests/test_faults.py`, expected to fail.

**Cost.** None.

**Known issue.** If the swarm is slow to answer at first, `relay generate` can take some seconds more than 30 to be refused.
