# Copies of a model's file stayed above a lowered `--disk`

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A peer with `--model FILE --data` had copied its blocks. Started with a lower `--disk`, it kept them all, although the file had them.

**Cause.** Only the parts of other spans made way.

**Fix.** Above the limit, the span's own copies go too, each once the file has shown all of it. The peer then says that the file must be kept.

**Test.** `test_copies_of_a_file_go_when_the_disk_is_lowered` in `tests/test_week.py`.

**Cost.** None.
