# One slip deleted a conversation for good

**Status:** fixed

**Found by** an independent test of the dashboard.

**How it showed.** On a phone, Delete is a small button beside New chat.

**Cause.** There was no way back.

**Fix.** Undo restores each deletion until the page is left.

**Test.** `test_a_deletion_can_be_undone` in `tests/test_dashboard_faults.py`.

**Cost.** None.
