# A question that was asked before unlocking landed in the address bar

**Status:** fixed

**Found by** an independent test of the dashboard.

**How it showed.** The page went to `/?prompt=…`.

**Cause.** The form had no handler until the gateway had answered.

**Fix.** It has one from the start, which leads to the key's box.

**Test.** `test_a_locked_page_keeps_the_question_out_of_its_address_and_gives_another_try` in `tests/test_dashboard_faults.py`.

**Cost.** None.
