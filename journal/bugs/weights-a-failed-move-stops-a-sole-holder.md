# A sole holder exited when a move could not write its new blocks

**Status:** fixed

**How it showed.** Found by an independent test of the operator's tools. A peer slid towards a neighbour's hole, on a disk that had filled up or become read-only. It exited, and its own blocks had no holder.

**Cause.** Every error of a fetch stopped the node.

**Fix.** A failed write is told to placement, which goes back to the last span, and keeps away from the other for 30 s, doubling up to an hour. A sliding peer serves throughout.

**Test.** `test_a_sole_holder_that_cannot_write_the_blocks_of_a_slide_serves_on` in `tests/test_small_disks.py`.

**Cost.** Each attempt costs the peer's sessions a replay. Others do not know that it cannot move, and may leave a hole to it.
