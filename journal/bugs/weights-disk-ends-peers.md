# `--disk` ended peers beside another model's weights

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** With another model's head in the cache, a peer chose a span that did not fit, and exited. Two peers of two models that started together took 150 MB of 120, and both exited.

**Cause.** The span was given all of `--disk`. Another process's part counted by the length that it had reached so far.

**Fix.** The span gets what other models leave, or will give up. A peer claims the room for its whole span at once, under a lock of the place, by giving the files their lengths less a byte. One that other models keep out waits, and says why.

**Test.** `test_only_a_model_that_its_swarm_has_left_makes_way_and_nobody_else_s_files` and `test_two_peers_that_fetch_at_once_stay_within_the_disk_that_they_share` in `tests/test_week.py`.

**Cost.** A span that was shortened stays so until the peer starts again. A process with no `--disk` claims nothing.
