# Stock clients and batches did not show unverified blocks or overruled values

**Status:** fixed

**Found by** an independent test of the gateway's clients.

**How it showed.** `get_final_completion()` of OpenAI's library and `get_final_message()` of Anthropic's had neither `unverified_blocks` nor `overruled_tokens`. `relay batch` and `read_batch` gave no warning.

**Cause.** OpenAI's library keeps of later chunks only their `delta`. Anthropic's keeps of `message_delta` only the fields that it knows.

**Fix.** Both fields are also in a chat's last `delta`, and in a message's `usage.output_tokens_details`, which is one object to that library. `message_start` is kept too, but comes before either is known. A batch counts such answers in a warning, and `read_batch` warns of each. [Ollama's library](ollama-s-library-drops-caveats.md) has no such place.

**Test.** `tests/test_caveats.py`, and `tests/every_api.py` for unverified blocks.

**Cost.** None. A message that is sent back with these keys is taken.
