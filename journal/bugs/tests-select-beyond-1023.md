# The tests of the terminal failed if they ran after certain others

**Status:** fixed

**How it showed.** All four failed with "filedescriptor out of range in select()", in one run of all tests.

**Cause.** `select` takes no descriptor beyond 1,023, and `test_nat.py`'s stories had left 1,131 open in the same process. Which files share a process varies
from run to run.

**Fix.** They wait with `poll`, as long as before. The tests also raise their own limit on open files to 4,096.

**Test.** The same four, in `tests/test_terminal.py`.

**Attacked.** The change was reviewed independently. It is as strict: each wait has the same 60 s, and a terminal that has closed still fails the read.

**Cost.** None.
