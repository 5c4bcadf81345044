# Keys locked each other out for good, on an idle swarm

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** Once one request had waited for 12 s, 19 of 19 later ones got 503 after 28 s. A key at its `max_sessions` got others refused, and its gauges drifted.

**Cause.** The line's own refusal was taken for the swarm's. The session was then owed room, but could never be called. It barred others for 12 s, which did the same to them.

**Fix.** The line's refusal is final.

**Test.** `test_a_request_that_the_line_refuses_bars_nobody` in `tests/test_turns.py`.

**Cost.** None.
