# The page lost typed text

**Status:** fixed

**Found by** an independent test of the dashboard.

**How it showed.** A failed edit, a reload and Regenerate each dropped some.

**Cause.** An edit was rescued only into an empty box, and nothing else was.

**Fix.** Whatever would be dropped is added to the prompt box, which outlasts a reload.

**Test.** `test_no_typed_text_is_lost_to_a_failure_a_regeneration_or_a_reload` in `tests/test_dashboard_faults.py`.

**Cost.** None.
