# `relay batch` blamed the swarm for a bad line that failed after 45 s

**Status:** fixed

**Found by** an independent test of the gateway's clients.

**How it showed.** The line was run three times, and the exit code was 1. On a quick peer it ran once, with 2.

**Cause.** A late failure has the status 200, and only the status said whose fault it was.

**Fix.** Its `code` does too.

**Test.** `test_a_bad_line_that_fails_after_its_status_is_run_once_and_is_called_bad` in `tests/test_batch_faults.py`.

**Cost.** None.
