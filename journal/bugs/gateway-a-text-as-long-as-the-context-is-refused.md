# A text of exactly the context's length could not be scored or embedded

**Status:** fixed

**Found by** trying other projects' bug reports.

**How it showed.** A score, an embedding and hidden states of `context_length` tokens got "a prompt of 256 tokens and 1 more exceed the model's context of 256". Perplexity is measured in windows of just that length.

**Cause.** Each is a session of one token, and room was asked for that token, which is never fed back.

**Fix.** A session of one token needs no room for it. The gateway still asks for room where that token is an answer.

**Test.** `test_a_text_as_long_as_the_context_is_scored_and_embedded_and_not_continued` in `tests/test_full_contexts.py`.

**Cost.** None.
