# A double click on Kill killed two peers

**Status:** fixed

**Found by** an independent test of the dashboard.

**How it showed.** The next row slid under the pointer.

**Cause.** Each click counted.

**Fix.** The second of a double click does not.

**Test.** `test_the_second_click_of_a_double_one_kills_nobody` in `tests/test_dashboard_faults.py`.

**Cost.** None.
