# A key's spare sessions let it pass its `max_sessions`

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** Four sessions ran under a limit of 2.

**Cause.** Normal sessions rightly did not wait for spare ones, but those went on.

**Fix.** The youngest spare ones give way.

**Test.** `test_a_key_s_spare_sessions_make_way_within_its_limit` in `tests/test_turns.py`.

**Cost.** A batch computes those answers again.
