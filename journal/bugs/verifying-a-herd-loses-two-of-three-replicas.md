# A verified herd that loses two of a block's three replicas waits over 10 s

**Status:** open (waits)

**Found by** `herd-defaults`, which broke 12 promises on seed 1 and 19 on seed 2.

**How it showed.** Two fast peers with the same blocks vanished together. Their sessions waited up to 15 s. An independent test on real processes had over 20 of 30 sessions wait, for up to 35 s, beside five other holders with room.

**Cause.** The spare becomes the hop, and no token is confirmed until a new witness has replayed the whole history. It takes two smaller peers to replace a fast one, and only small peers have the rows between those two.
Their uplinks are then full for as long as the wait lasts. [verified-herds.md](../verified-herds.md) has the trace.

**Tried.** Four changes to the choices after the loss gained nothing. Witnesses and spares now avoid the peers that are many sessions' hops, which left 15 of 49 such waits in a small world.
They still go there if the other holders are far slower, or few.
Such hops now get [second spares](../two-of-three.md) where the uplinks have room. The independent test's longest wait fell from 36 s to under 2 s, and it holds on real processes.
`herd-defaults` still has long waits after its crash of 18 peers: 7 on seed 7402, for 19. Pricing witnesses by their pairs, and moving them off stragglers, gained nothing clear.

**Test.** `test_so_they_do_where_the_uplinks_have_no_room_for_second_spares` in `tests/test_known_waits.py`, expected to fail.
The part that is mended has `test_verified_answers_resume_in_time_when_two_fast_peers_vanish_beside_many_slower_ones` there, and
`a_verified_herd_resumes_in_time_though_its_witnesses_were_lost_with_its_hops` in `crates/lab/tests/simulation/witnesses.rs`.

**Cost.** Second spares took 4 to 9% more bytes in the herds, and up to 3% of their median pace. They took 5% of a third of the main job's, before they were confined to emptier uplinks. That has not been measured again.

**Known issue.** When several busy peers fail together and uplinks are nearly full, verified sessions can wait 10 to 35 s.
