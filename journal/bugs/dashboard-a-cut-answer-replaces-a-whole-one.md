# A regenerated answer that was cut short replaced a whole one

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** It ended with `length`, and the old answer was gone.

**Cause.** Any end of the stream counted as whole.

**Fix.** Only `stop` does. Otherwise both conversations are kept.

**Test.** `test_an_answer_that_is_cut_short_replaces_no_whole_one` in `tests/test_dashboard_faults.py`.

**Cost.** None.
