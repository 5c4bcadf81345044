# `score_endings` scored only the last token after an empty prompt

**Status:** fixed

**Found by** an independent test of the APIs.

**How it showed.** It gave -0.76 for about -15.8.

**Cause.** A slice began at -1.

**Fix.** A first token has no probability, so such a prompt is refused.

**Test.** `test_the_python_client_refuses_to_score_endings_that_follow_no_token` in `tests/test_whole_answers.py`.

**Cost.** None.
