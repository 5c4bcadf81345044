# Peers left a block with one holder while they were the third of others

**Status:** fixed

**Found by** a reading of the code.

**How it showed.** A unit test showed both ways. An idle peer that nobody needed did not move for one block with a sole holder. Another left a block to its sole holder, for eight that had two. In a public swarm such a block is unverified.

**Cause.** A move had to double the summed worth of a span's blocks, and one thin block is lost in that sum.

**Fix.** No peer makes a move that leaves more blocks with one holder, unless it closes a hole. An idle peer makes any move that gives a block its second holder and takes none away (since [one score](../one-score.md), any that leaves fewer with one).
A peer does not know whether its swarm is public, and a standby needs a second holder too, so this holds in every swarm.

**Test.** `a_spare_peer_moves_for_a_single_block_that_has_one_holder` and the test after it in `crates/protocol/src/placement/thin_tests.rs`.

**Cost.** In 100 simulated swarms of 24 peers that lost a third of them, there were 253 moves where there had been 252. A peer with sessions still moves only for a sixfold gain.
