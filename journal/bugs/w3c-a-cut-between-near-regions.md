# W3c. At the heal of a cut between near regions, a newcomer can still pass starved sessions

**Status:** fixed

**How it showed.** In an attack on [W3b](w3b-a-peer-that-no-absentee-used.md)'s fix. With six holders abroad and a round trip of 50 ms between the regions, a newcomer went first on 5 of 20 seeds, before that fix and after.

**Cause.** One missing peer counted as a cut only if no live node lay within 60 ms of it, or a client of this very peer fell silent with it. A peer that none of the starved sessions used saw an ordinary exit.

**Fix.** Distance cannot tell such a cut from an exit, but load can tell when that matters. One or two missing peers that hold every block now also count if, in some block, they had less KV cache to spare than
the other peers have in use (`Membership::cut_off_chain`). If they had more, every session of the swarm would fit beyond the cut, and none starves there. No message has changed.

On 20 fresh seeds each, starved sessions that were passed fell from 3 to none in the test's world, from 5 to none with a cut inside one region, and from 40 to none with twelve holders abroad at 40 ms.
Refusals and long waits were as before. So they were in a loaded swarm of four whole-model peers of which one vanishes, on 40 seeds at each of two loads, and no seed of 2,420 of the fuzzer began to fail.

**Test.** `those_who_starved_go_first_after_a_cut_between_near_regions` and the test after it in `crates/lab/tests/simulation/admission.rs`.

**Attacked.** Independently, on 20 fresh seeds each. Seeds with a newcomer that went first fell from 6 to none with a cut just after the sessions began, and from 4 to none with four sessions. With those and a cut of 70 s they
stayed at 5: the replicas of the absent clients had expired, so the load seemed to fit. A missing chain that has once been too small now stays so, and none of the 20 fails:
`so_they_do_after_such_a_cut_that_outlasts_their_replicas`. The delay below therefore no longer ends early when the load falls.

**Cost.** If one or two peers that hold the whole model vanish from a swarm whose sessions would not all have fitted on them, first tokens take 3 s longer for up to four minutes. A stranger can bring that
about with one invented peer, as it could with a distant one.
