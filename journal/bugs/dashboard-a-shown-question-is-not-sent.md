# A question that the page showed was not sent to the model

**Status:** fixed

**Found by** an independent test of the dashboard.

**How it showed.** A double click on Send stopped a turn, and the next request lacked it.

**Cause.** Any turn with no text was left out in silence.

**Fix.** A second click stops nothing. Only a turn that failed is left out, since its question may be the reason, and the page says so.

**Test.** `test_the_model_is_sent_each_question_that_the_page_does_not_mark_as_left_out` in `tests/test_dashboard_faults.py`.

**Cost.** None.
