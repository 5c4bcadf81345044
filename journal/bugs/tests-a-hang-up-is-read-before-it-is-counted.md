# A test read the gateway's count of hang-ups too soon

**Status:** fixed

**Found by** repeated runs of the Python tests, in which it failed in 1 of 20 cases.

**How it showed.** The peer had freed the room of a caller who had hung up, and the gateway's count of such sessions was still 0.

**Cause.** The test waited for the peer's metric, and then read the gateway's once. Nothing orders the two.

**Fix.** It waits for both, within the same 2 s.

**Test.** `test_a_full_swarm_is_busy_until_a_caller_hangs_up` in `tests/test_faults.py`.

**Cost.** None.
