# A mistake in the tests' own network skipped them, and CI blamed the kernel

**Status:** fixed

**How it showed.** Found by attacking [the ban on skips](ci-skipped-tests-passed.md). With one word misspelt in the router's rules in `tests/internet.py`, all 12 tests of NAT and of a real cut were skipped,
and pytest exited with 0 under `--forbid-skips`.

**Cause.** Those tests and the audit are skipped if a trial of their network fails for any reason. If the tools were installed, every such skip was excused.

**Fix.** It is excused only if the reason has the words of an error from the kernel (`tests/skips.py`). The audit now gives the tool's own complaint, and not only the last line of its traceback.
A mistake that only the kernel finds, such as a rule for a chain that does not exist, is still excused.

**Test.** `test_a_mistake_in_the_tests_own_network_is_not_blamed_on_the_kernel` in `tests/test_skips.py`.

**Attacked.** Independently, by giving `excuse` eight reasons. A syntax error, a `KeyError` and an unknown device's name are not excused, and three refusals by the kernel are.
The text of every error number counts as a refusal, so a mistake of ours that is reported as "File exists" or "No such file or directory" is still excused. That includes a misspelt program that Python starts.

**Cost.** CI fails on a machine that refuses namespaces in words that are not listed.
