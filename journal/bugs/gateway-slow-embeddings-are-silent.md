# Slow embeddings were silent for over a minute

**Status:** fixed

**Found by** an independent test of the APIs.

**How it showed.** `/v1/embeddings` and `/api/embed` sent no byte in 60 s.

**Cause.** Only generated answers were kept alive.

**Fix.** Embeddings are too. Hidden states are binary, and can have no leading spaces.

**Test.** `test_slow_embeddings_are_not_silent_for_a_minute` in `tests/test_whole_answers.py`.

**Cost.** Their failures after 45 s come in a broken body, and not as a status.
