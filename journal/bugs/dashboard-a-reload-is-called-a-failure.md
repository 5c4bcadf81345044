# The dashboard recorded a reload as a failure

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** A reload during an answer left "Failed: the connection to the gateway broke". Before the first word, the question was then no longer sent to the model.

**Cause.** Chromium breaks requests off before `pagehide`, with the error of a broken network. The earlier test replaced `fetch`, and so missed that.

**Fix.** A request that breaks after `beforeunload` leaves its answer marked as cut off.

**Test.** `test_a_reload_before_the_first_word_is_no_failure_and_keeps_the_question` in `tests/test_dashboard_faults.py`. Only Chromium was run.

**Cost.** None.
