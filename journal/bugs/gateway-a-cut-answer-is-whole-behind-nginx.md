# Behind nginx a cut or failed answer raised no error

**Status:** fixed

**Found by** an independent test of the APIs.

**How it showed.** After `kill -9` a stream ended quietly at 131 of 2,000 chunks.

**Cause.** nginx speaks HTTP/1.0 to the gateway, where a close is a body's normal end.

**Fix.** Such a connection has `SO_LINGER` at 0 until it has ended well, so any other end is a reset, even the process's death.

**Test.** `test_in_http_1_0_only_a_whole_answer_ends_normally` in `tests/test_whole_answers.py`.

**Cost.** None.
