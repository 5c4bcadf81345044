# A key with a letter outside Latin-1 locked the page for good

**Status:** fixed

**Found by** an independent test of the dashboard.

**How it showed.** It said "No answer from the gateway", even after a reload.

**Cause.** `fetch` throws on such a header.

**Fix.** Such a letter is sent as a byte that no key has, and the page says that the key is wrong.

**Test.** `test_a_locked_page_keeps_the_question_out_of_its_address_and_gives_another_try` in `tests/test_dashboard_faults.py`.

**Cost.** None.
