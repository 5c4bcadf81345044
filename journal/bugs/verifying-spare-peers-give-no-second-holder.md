# Spare peers do not move to a block that has lost its second holder

**Status:** fixed

**Found by** an independent test of swarms at their defaults.

**How it showed.** Crashes left one block with one holder, beside blocks with four. All 24 answers waited for the 76 s watched, and no peer moved.

**Cause.** A peer with stalled sessions makes no move that closes no hole. So the wait for a witness forbade its own cure.

**Fix.** Those sessions [no longer stall](verifying-an-unusable-holder-counts-as-a-witness.md). With real processes the answers then waited 4 s, and a peer moved within the minute. Placement is unchanged, so sessions under `--verify` still hold such a move back.

**Test.** `so_it_does_when_one_dies_freezes_or_is_cut_off` in `crates/lab/tests/simulation/sole_holders.rs` shows that they go on. No test shows the move.

**Cost.** None.
