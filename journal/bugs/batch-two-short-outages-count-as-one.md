# Two short outages of its gateway stopped a batch

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A gateway restarted twice within one long request, more than `--stall-timeout` apart. The batch exited at the second restart.

**Cause.** A request's clock ran on through a try that was being served.

**Fix.** A try that has lasted 3 s starts that clock anew, up to ten times. The lookout's own clock still ends a true outage on time.

**Test.** `test_two_short_outages_of_one_request_are_not_taken_for_a_long_one` in `tests/test_batch_faults.py`.

**Cost.** A request that is broken off every time gets ten more tries.
