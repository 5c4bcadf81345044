# Peers move away from full blocks, and their answers starve

**Status:** open (waits)

**Found by** an independent test of full swarms, on real processes.

**How it showed.** A full swarm of 36 peers loses a large holder of 4..8. All answers fit what is left. Then six peers leave 0..4, which no fault has touched, and answers starve for 10 to 25 s. With those peers pinned, the longest wait is 2.2 s.

**Cause.** `shortages` in `protocol/src/placement/supply.rs` calls a block short only if one holder has 15% of its KV cache. So seven equal holders are never short, however full. They leave, and evict their sessions after 5 s.

**Tried.** A prototype without that condition had no long wait on six simulated seeds, where there had been 60. It has met neither the tests nor the gate. A peer should also stay if the others, less their largest, could not hold the sessions.

**Test.** `test_no_peer_moves_away_from_blocks_whose_other_holders_lack_room_for_its_answers` in `tests/test_known_waits.py`, expected to fail.

**Known issue.** After a loss in a full swarm, peers can move away from other full blocks, whose answers then wait up to 25 s.
