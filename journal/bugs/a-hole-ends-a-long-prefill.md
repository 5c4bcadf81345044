# A hole threw a long prefill away

**Status:** fixed

**How it showed.** `friends` on seed 1 refused one of 130 sessions. Two thirds of its prompt of 2,087 tokens were done when the only holder of four blocks crashed.
It was refused with `no_holder` after 28 s, and the hole closed 2 s later. Had the crash come 20 s later, the session would have waited.

**Cause.** A prompt that is long by itself is seen through, once it has had a chain. `refusal` in `protocol/src/client/session/first_token.rs` applied that rule
to each reason for waiting in turn, and left out holes.

**Fix.** The rule is applied once. Such a session is now refused only if the swarm is out of reach, no holder is known at all, or the holders are full.

`friends` is then clean on seeds 1 to 5 and 101 to 110, with both transports. Seed 107 had refused one too.

**Test.** `a_prefill_that_advances_is_never_refused_and_a_full_swarm_refuses_at_once`, in that file.

**Cost.** If the hole stays open, the session repeats `stalled` until its stall time-out. The fuzzer allows a first token no time for a hole, so it calls such a session late where it accepted
the refusal: on 3 of its first 10,000 seeds (234, 3741 and 5545). A client cannot tell which of the two its user would prefer.
`a_long_prefill_waits_through_a_hole_of_forty_seconds_and_breaks_no_promise_but_that_of_its_first_token` in `crates/lab/tests/simulation/prefill.rs` scripts that.
