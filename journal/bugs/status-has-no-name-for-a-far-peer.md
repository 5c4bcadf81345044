# `relay status` had no name or totals for a peer 400 ms away

**Status:** fixed

**How it showed.** Found by an independent test of the operator's tools, through a proxy that delays. Up to 300 ms it had them.

**Cause.** It stopped asking after 1 s of silence, and a call takes several round trips.

**Fix.** It waits twice as long as the swarm took to reach, from 1 to 5 s. With `--all`, each call gets its full 5 s.

**Test.** `tests/test_far_status.py`.

**Cost.** With `--all`, each 32 frozen peers take 5 s. Without it, a far peer of a near swarm may still lack its name.
