# A removed key worked for as long as its file kept changing

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** It got 200 for all 20 s in which a script added users.

**Cause.** The file counted only when two readings were equal as a whole.

**Fix.** Each entry settles by itself.

**Test.** `test_a_key_is_removed_and_another_added_though_the_file_never_stops_changing` in `tests/test_keys.py`.

**Cost.** None.
