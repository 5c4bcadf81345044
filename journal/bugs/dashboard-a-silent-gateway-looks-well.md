# The page said that all was well while its gateway hung

**Status:** fixed

**Found by** an independent test of the dashboard.

**How it showed.** So it did 40 s after SIGSTOP.

**Cause.** Its calls had no time limit.

**Fix.** All but an answer's have 10 s.

**Test.** `test_the_page_says_that_its_gateway_is_silent` in `tests/test_dashboard_faults.py`.

**Cost.** None.
