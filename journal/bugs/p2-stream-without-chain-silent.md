# P2. A stream that had no chain got no byte for as long as it waited

**Status:** fixed

**How it showed.** Callers saw nothing for up to 750 s, while `relay generate` beside them was told `no_holder` and `capacity`.

**Cause.** The gateway held back the status until a prompt had a chain, and counted on a refusal within 30 s. It also dropped stalls from before then,
which the session tells only once.

**Fix.** A stream begins 29.5 s after its request at the latest, with each choice's stall that is still in force.

**Test.** `a_stream_that_has_no_chain_begins_within_30_s_and_with_the_stall_that_is_in_force` in `crates/gateway/src/api/reply.rs`.

**Attacked.** On real processes, a stream whose only holder was frozen got the status 503 `no_holder` after 26 s.

**Cost.** A refusal that comes later than that is an error event, and not a status.
