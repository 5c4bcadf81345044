# A peer that had shrunk on a full disk never grew back

**Status:** fixed

**Found by** an independent test of [an earlier fix](serve-a-full-disk-keeps-a-holder-out.md).

**How it showed.** A disk was full for a moment at a peer's start. The peer held 8 blocks for 16, and the hole was still open 420 s after there was room.

**Cause.** Every move keeps the length of the peer's present span.

**Fix.** A peer remembers the length that it gave up. When it has no move to make, and the disk's backoff is over, it loads the blocks around its own as in a slide. If they do not fit, it withdraws its claim to them.

**Test.** `a_peer_that_has_shrunk_on_a_full_disk_grows_back_and_serves_throughout` in `crates/protocol/src/placement/disk_tests.rs`.

**Cost.** After a disk has been full for long, the next try may be an hour away.
