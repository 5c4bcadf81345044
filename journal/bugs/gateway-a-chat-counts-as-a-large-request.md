# A short chat could not pass another key's large request

**Status:** fixed

**Found by** an independent test of keys in a full swarm.

**How it showed.** With half of the cache free, a "hi" with no `max_tokens` got 503 after 12 s, behind a request that could not fit.

**Cause.** The line sized a request by its limit, which for such a chat is the whole context.

**Fix.** A chat also passes if its prompt is at most a quarter of the other's. The first fix held its prompt against the other's limit. An independent test showed that larger chats then took the room that was kept for a small one, 6 times of 6.

**Test.** `test_a_short_chat_with_no_limit_is_a_small_request` in `tests/test_turns.py`.

**Cost.** None.
