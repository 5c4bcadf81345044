# A keys file that was empty for a moment reset all usage

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** The file was emptied and written again a second later. Every key's totals in `/metrics` then began at 0.

**Cause.** An account was dropped with its name's last key.

**Fix.** The accounts of names that have left the file are kept, and count on when the name is back.

**Test.** `test_usage_outlasts_a_slow_save_of_the_file` in `tests/test_keys.py`.

**Cost.** A few hundred bytes for each such name, of at most 100,000.
