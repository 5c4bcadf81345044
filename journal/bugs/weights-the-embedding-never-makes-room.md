# A peer could not make room, since it never deleted the embedding or the head

**Status:** fixed

**How it showed.** Found by an independent test of restarts and upgrades. A peer that had held the first blocks was given the last ones, and exited with "No space left on device" at every start.

**Cause.** Only blocks were deleted.

**Fix.** Every part that the new span does not need may go, [with the same care](weights-a-full-disk-loses-the-last-copy.md).

**Test.** `test_a_peer_deletes_no_more_than_it_must_and_the_embedding_too` in `tests/test_small_disks.py`.

**Cost.** A client on the same machine may have to fetch the head again.
