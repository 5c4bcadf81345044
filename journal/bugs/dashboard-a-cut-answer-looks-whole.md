# An answer whose tab was closed looked whole

**Status:** fixed

**Found by** an independent test of the dashboard.

**How it showed.** It came back with no mark.

**Cause.** Only a failure that the page lived to see set a note.

**Fix.** An answer has that note from its start, until its finish reason comes.

**Test.** `test_an_answer_whose_page_was_left_is_marked_as_cut_and_a_whole_one_is_not` in `tests/test_dashboard_faults.py`.

**Cost.** None.
