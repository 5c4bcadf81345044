# `--disk` ended peers beside another model's weights

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** With another model's head in the cache, a peer chose a span that did not fit, and exited. Two peers of two models that started together took 150 MB of 120, and both exited.

**Cause.** The span was given all of `--disk`. Another process's part counted by the length that it had reached so far.

**Fix.** The span gets what other models leave, or will give up. A peer claims the room for its whole span at once, under a lock of the place, by giving the files their lengths less a byte. One that other models keep out waits, and says why.

An independent test found three faults in that. A chat with another swarm cost a peer blocks at its next start, so blocks that are on the disk now need no room. A fetch that was broken off kept its claim for good, so a claim is now locked, and one with no lock and no data is deleted.
A part whose first write was torn could not be deleted and counted in full. A failed write now gives it a claim's length, and a file that we may not delete counts by its own.

**Test.** `test_only_a_model_that_its_swarm_has_left_makes_way_and_nobody_else_s_files` and `test_two_peers_that_fetch_at_once_stay_within_the_disk_that_they_share` in `tests/test_week.py`. The three tests after that one.

**Cost.** A span that was shortened stays so until the peer starts again. A process with no `--disk` claims nothing. A part of which one chunk has come counts in full. Clients' weights can take the folder over `--disk`, and a peer then only warns.
