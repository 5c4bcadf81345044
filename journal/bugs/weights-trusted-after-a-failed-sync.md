# After a failed sync, the next start served weights that were not on the disk

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A write-back error stopped a peer's fetch. Started again, it fetched nothing and served. The founder left, and after a clean unmount 758,829 bytes were gone.

**Cause.** Linux reports the error once, and goes on showing the pages, as it did [to batches](batch-counts-answers-whose-sync-failed.md). A peer that had fetched nothing also ignored every error of a sync.

**Fix.** A failed sync drops the part's pages, so its hashes are next checked against the disk. Deleting the part would risk a last copy. All of a span's parts are synced even if one fails, and only a read-only folder's refusal is ignored.

**Test.** `test_weights_whose_sync_has_failed_are_neither_served_nor_left_in_the_page_cache` in `tests/test_lasting_weights.py`.

**Cost.** None.
