# The Python client joined a model's thoughts to its answer

**Status:** fixed

**Found by** an independent test of the APIs.

**How it showed.** `generate(messages)` gave both, with no tag between them.

**Cause.** It sent a chat's ids to `/v1/completions`, which takes nothing apart.

**Fix.** Messages that ask for an answer go to the chat endpoint.

**Test.** `test_the_python_client_keeps_thoughts_out_of_an_answer` in `tests/test_whole_answers.py`.

**Cost.** None.
