# The tests of the terminal failed if they ran after certain others

**Status:** fixed

**How it showed.** All four failed with "filedescriptor out of range in select()", in one run of all tests.

**Cause.** `select` takes no descriptor beyond 1,023, and earlier tests in the same process had left that many open. Which files share a process varies
from run to run.

**Fix.** They wait with `poll`, as long as before.

**Test.** The same four, in `tests/test_terminal.py`.

**Cost.** None.
