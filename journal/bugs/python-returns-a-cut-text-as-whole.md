# Python's `generate` with no limit returned a cut text as whole

**Status:** fixed

**Found by** an independent test of the gateway's clients.

**How it showed.** With `max_tokens=None`, the swarm's KV cache ended after 579 tokens. They came with no sign.

**Cause.** `_complete` looked at `finish_reason` only for a chat that had a limit.

**Fix.** Any `length` that is not the caller's own limit is told: by an error where a limit was not reached, as before, and by a `CutWarning` where there was none. An error there would throw away the longest text that the swarm can give.

**Test.** `test_the_python_client_raises_where_a_chat_ends_with_the_kv_cache` in `tests/test_whole_answers.py`.

**Cost.** None.
