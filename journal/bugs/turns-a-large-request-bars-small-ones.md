# One large request got every key refused beside free room

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** With half of the KV cache free, a first request of 2 tokens got 503.

**Cause.** Room was kept for an owed session whatever the sizes.

**Fix.** A key with no session passes one that is four times as large.

**Test.** `test_a_large_request_that_is_owed_room_keeps_no_small_one_out` in `tests/test_turns.py`.

**Cost.** Many keys with small requests can delay a large one until it is refused.
