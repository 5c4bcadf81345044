# The dashboard said "Done" before it had drawn the last tokens

**Status:** fixed

**How it showed.** On a busy machine `test_under_up_a_killed_peer_is_drawn_being_replaced…` read 699 tokens of 700 from a page that said "Done". That is a
second cause of its failures, beside [the first](tests-dashboard-measured-across-redraws.md).

**Cause.** An answer is drawn with rests between, and "Done" was written as soon as the last chunk came.

**Fix.** It is written once the drawing has caught up.

**Test.** `test_done_is_said_only_once_every_token_is_drawn` in `tests/test_dashboard.py`.

**Cost.** None.
