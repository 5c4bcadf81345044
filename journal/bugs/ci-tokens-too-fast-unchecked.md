# Nothing checked that simulated tokens were not impossibly fast

**Status:** fixed

**How it showed.** By reading. [The exact check of routes](notices-a-token-sooner-than-its-route.md) took the place of the check by times in every simulation.
A simulator that forgot to charge for compute or distance would have passed, with better scores.

**Cause.** The check by times did two things, and only one was replaced. It cannot simply come back: it guesses when each pass began and which route it took, and those guesses raised false alarms.

**Fix.** `too_fast` in `check/routes.rs` guesses neither. A pass may use any hops that the session ever named, at their best, with no fault or queue. It begins after the pass before, and after the user has had the
token 65 before. A token that comes sooner counts as a false route, which the gate and the fuzzer hold like a promise.

It is a floor. It does not see an error that is smaller than a session's queues, the ring's way back to its first hop, or a slow spell that was not charged.

**Test.** `a_simulation_that_saw_no_token_go_astray_is_still_held_to_its_peers_speed` in `crates/lab/tests/histories/routes.rs`, and `tokens_that_come_through_the_right_peers_but_too_fast_are_caught` in
`crates/lab/tests/simulation/routes.rs`.

**Attacked.** Independently: no false alarm on 2,500 fresh seeds of the fuzzer.

**Cost.** None to speak of: one pass is worked out for each session.
