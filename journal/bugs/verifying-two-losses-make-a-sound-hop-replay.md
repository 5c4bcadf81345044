# If two of a block's three holders are lost, a sound hop with further blocks replays them

**Status:** open (waits)

**Only** in rare cases.

**Found by** a test of [pieces](../pieces.md), on real processes.

**How it showed.** One peer is the route, and half of its blocks have two other holders, which both crash. The answer waits 17 s, while that peer computes those blocks again as its own witness.

**Cause.** Hops are cut from the start only beside blocks with at most two holders (`FEW_HOLDERS` in `protocol/src/client/pipeline/seams.rs`). This one is whole, and gives no receipts where the unverified blocks end.

**Tried.** With three, the wait is 4.3 s. But then most hops of most small swarms are in pieces.

**Test.** `test_a_sound_hop_goes_on_when_both_other_holders_of_some_of_its_blocks_are_lost` in `tests/test_known_pieces.py`, expected to fail.

**Known issue.** If some of a hop's blocks lose both their other holders, a verified answer pauses for as long as their prefill takes.
