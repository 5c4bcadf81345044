# A second tab called a running answer cut off, and saved that

**Status:** fixed

**Found by** an independent test of the dashboard.

**How it showed.** While one tab got a long answer, another showed it as empty and cut off. Sending from there kept that turn for good.

**Cause.** A running answer is saved as cut off, in case its tab is closed. Other tabs could not tell that from one that was.

**Fix.** Tabs tell each other which conversation they are answering (`elsewhere.js`). The others say so, and send nothing there until it has ended. Web locks would need no questions, but a page on plain HTTP has none.

**Test.** `test_a_second_tab_waits_for_an_answer_that_is_still_coming` in `tests/test_dashboard_truth.py`.

**Cost.** After a tab has crashed, the others wait 9 s.
