# A peer that ended by a removal left its router's port open, and lost its last counts

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A member was removed, as the cure for a leaked invitation asks. Her peer exited, but the port stayed forwarded for 20 minutes, and what it had counted since its last save was gone.

**Cause.** The runtime dropped the whole command at a removal or a replaced key, and so the end of `serve` never ran.

**Fix.** A peer that has started watches for both itself, and ends as at any other error.

**Test.** `a_peer_whose_member_is_removed_closes_its_port` in `tests/test_founder_s_faults.py`.

**Cost.** None.
