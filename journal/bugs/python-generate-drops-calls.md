# The Python client dropped a chat's tool calls

**Status:** fixed

**Found by** a review of the mended client.

**How it showed.** `generate(messages, tools=…)` returned an empty text.

**Cause.** Since chats go to the chat endpoint, that takes `tools`, but only its `content` is returned.

**Fix.** `generate` refuses `tools` and `functions`.

**Test.** `test_the_python_client_refuses_tools_whose_calls_it_would_drop` in `tests/test_whole_answers.py`.

**Cost.** None.
