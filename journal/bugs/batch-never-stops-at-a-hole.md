# A large batch did not stop at a hole

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** With 200 lines and `--stall-timeout 5s` it still spoke of room after 200 s.

**Cause.** Each request had its own clock, which ran only between tries. One that waits in the gateway's line is told `busy`, which reset that clock.

**Fix.** While no answers come, the batch asks for the health of each swarm that its open requests go to, and keeps one clock for each. That also finds a gateway that hangs.

**Test.** `test_a_large_batch_stops_at_a_hole_in_its_own_swarm_and_in_no_other` and the next in `tests/test_batch_faults.py`.

**Cost.** A survey of the swarm about every 6 s while a batch waits.
