# A batch wrote its answers to a file that had lost its name

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** After `sed -i` on its file a batch said "answered 39 of 40", and the file had 4.

**Cause.** It opened and locked the file once.

**Fix.** Around each write, and twice a second, it checks that the name still leads to its file. If not, it locks the new one, and copies from the old what that lacks. At the end it reads the file again, and fails unless each counted answer is there. That covers a rewrite in place, which leaves nothing to copy from.

**Test.** `test_every_answer_is_in_the_file_that_has_the_name_at_the_end` and the next in `tests/test_batch_faults.py`.

**Cost.** One more reading of the file.
