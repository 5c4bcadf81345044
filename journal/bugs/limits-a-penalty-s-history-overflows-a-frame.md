# A penalty on a very long prompt made the client drop its own connection

**Status:** fixed

**How it showed.** In an independent test of sessions, a prompt of 600,000 tokens with `repetition_penalty` got one token, some 20 routes, and `busy`.

**Cause.** The spec of a ring's last hop holds all the session's tokens, and passed the 1 MiB of a frame.

**Fix.** A session with a penalty has no ring beyond 65,536 tokens, which leaves the rest of the frame to interventions.

**Test.** `a_penalty_on_a_very_long_prompt_makes_no_message_larger_than_a_frame` in `crates/protocol/tests/strangers/rings.rs`.

**Cost.** Each token of such a session passes through the client.
