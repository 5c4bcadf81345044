# G12. Prompts could reach the log

**Status:** fixed

**How it showed.** At `--log relay=debug`, a malformed message was logged in full.

**Cause.** Each refusal's message was logged, and that can quote the request or the answer.

**Fix.** Only the status and the code are logged. The field's name is left out too, since a caller can choose it.

**Test.** `test_no_prompt_or_answer_is_logged` in `tests/test_limits.py`.

**Attacked.** By reading only. Nothing was found.

**Cost.** The log says less about why a request was refused.
