# Where a dial takes 12 s, a newcomer can be refused by a swarm that has room

**Status:** open (admission)

**Only** on slow machines or links.

**How it showed.** `scale::nor_with_round_trips_a_hundred_times_longer_as_well` failed once messages had other sizes. Of seeds 1 to 40, run for 960 s each, only the test's seed 3 showed it.

**Cause.** The only near holder of a block had a backlog. A newcomer that has been turned away gave up after 14 s, and the far holders' first answers were still on their way.
One that nobody had turned away was refused in the same way at 28 s.

**Tried.** Neither time-out is now shorter than the time to open a distant chain, which is six far round trips (`protocol/src/client/session/first_token.rs`), though one that has been turned away is still
refused at 28 s. That changes nothing below a round trip of 2.3 s, and mends seed 3.

Seed 15 still fails, and its clients have no whole chain near them. A new client gives a far dial about 4 s, takes those peers for suspects, and closes the chain that they are about to grant.
It was refused at 28 s, so its far round trip must have been underestimated too. Another session there was told `repairing` when its ring's first hop had not heard the last for 11 s, which is less than a dial.
Left to try: give a dial to a peer of unknown distance the time that a far one needs. That has little room: in the test's world the sessions that are served wait 27 s in the median, and refusals are due at 28.
Real dials also end after 5 s, so no process could connect over such a path.

**Test.** For what is mended, `a_prefill_that_advances_is_never_refused_and_a_full_swarm_refuses_at_once` in `first_token.rs`.
For what is left, `an_idle_swarm_serves_a_new_client_whose_only_holders_are_six_seconds_away` in `crates/lab/tests/simulation/known_issues/admission.rs`, expected to fail. Its world refuses on each of 20 seeds, as `busy` or as `no_holder`.

**Cost.** In such a swarm a refusal comes later, or gives way to a late first token.

**Known issue.** Where round trips take several seconds, a client's first request can be refused as `busy` or `no_holder` although peers have room.
