# A verified herd that loses two of a block's three replicas waits over 10 s

**Status:** open (waits)

**Found by** `herd-defaults`, which broke 12 promises on seed 1 and 19 on seed 2.

**How it showed.** Two fast peers with the same blocks vanished together. Their sessions waited up to 15 s. An independent test on real processes had over 20 of 30 sessions wait, for up to 35 s, beside five other holders with room.

**Cause.** The spare becomes the hop, and no token is confirmed until a new witness has replayed the whole history. It takes two smaller peers to replace a fast one, and only small peers have the rows between those two.
Their uplinks are then full for as long as the wait lasts. [verified-herds.md](../verified-herds.md) has the trace.

**Tried.** Four changes to the choices after the loss gained nothing. Witnesses and spares now avoid the peers that are many sessions' hops, which left 15 of 49 such waits in a small world.
They still go there if the other holders are far slower, or few.
A prototype gives such hops a second spare. It ended the long waits where fixed pairs vanish, for 20% more traffic, and left 12 of 25 and 17 of 72 in `herd-defaults`. It has not run at full size.

**Test.** `a_verified_herd_resumes_in_time_though_its_witnesses_were_lost_with_its_hops` in `crates/lab/tests/simulation/known_issues/waits.rs`, expected to fail. The gain has
`few_of_a_herd_wait_long_when_the_two_peers_that_all_prefer_vanish_together` in `crates/lab/tests/simulation/witnesses.rs`, which holds on 20 draws.
That test first allowed no long wait at all, and failed on one of six draws: on seed 2 with `REDRAW=1` a session waited 10.9 s. So the expected failure now makes that claim, of the same world and on 40 seeds.
`test_verified_answers_resume_in_time_when_two_fast_peers_vanish_beside_many_slower_ones` in `tests/test_known_waits.py` is the independent test's world, and is expected to fail too.

**Known issue.** When two busy peers with the same blocks fail together, verified sessions that used both can wait 10 to 35 s for a new witness. Their tokens stay exact.
