# The Python client returned a chat that its KV cache had cut

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** `max_tokens=500` gave 94 tokens and no error. 9d86995d raised.

**Cause.** Chats now go to the chat endpoint, which cuts a limit to fit and says so only by `finish_reason`.

**Fix.** The client raises `context_length_exceeded`.

**Test.** `test_the_python_client_raises_where_a_chat_ends_with_the_kv_cache` in `tests/test_whole_answers.py`.

**Cost.** None.
