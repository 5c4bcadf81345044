# A batch counted answers that a failed sync had left only in memory

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** After a write-back error, the next run said "200 of 200". The disk had zeros in their place.

**Cause.** Linux reports that error once, and goes on showing the pages.

**Fix.** A failed append cuts the file back.

**Test.** `test_answers_whose_sync_has_failed_are_not_left_for_the_next_batch` in `tests/test_batch_faults.py`.

**Cost.** None.
