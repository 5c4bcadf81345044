# Peers moved away from full blocks, and their answers starved

**Status:** fixed

**Found by** an independent test of full swarms, on real processes.

**How it showed.** A full swarm of 36 peers loses a large holder of 4..8. All answers fit what is left. Then six peers leave 0..4, which no fault has touched, and answers starve for 10 to 25 s. With those peers pinned, the longest wait is 2.2 s.

**Cause.** `shortages` in `protocol/src/placement/supply.rs` calls a block short only if one holder has 15% of its KV cache. So seven equal holders are never short, however full. They leave, and evict their sessions after 5 s.

**Fix.** A move that is only worth more is not made if the holders that stay, less their largest, could not hold what a block has in use (`Room` in `supply.rs`).
It is made all the same for a hole, for a second holder, or for a block that has even less KV cache than those who stay.

**Tried.** Dropping the 15% for every peer also ended the waits, 60 on six seeds, but it [moves the fastest peers off their chains](../busy-beside-room.md).
A first form of the fix took the swarm's demand as `shortages` does, and left 2 long waits on three seeds. That figure leaves out peers that have only witnesses, and falls just when a crash has taken sessions from some blocks.

**Test.** `test_no_peer_moves_away_from_blocks_whose_other_holders_lack_room_for_its_answers` in `tests/test_known_waits.py`, on 20 seeds.

**Cost.** A full swarm evens out after a loss only as its answers end. Holders that say they are full can keep their fellows from such moves.
