# A chat without tools took a template's branch for tools

**Status:** fixed

**Found by** an independent comparison with transformers.

**How it showed.** A template that asks `tools is not none` told the model in every chat that it had functions, and listed `null`.

**Cause.** We left `tools` and `documents` undefined, where transformers passes `None`.

**Fix.** Both are none. The `length` of none is 0, where Python fails, so that a template which asks only whether they are defined goes on working.

**Test.** `test_a_chat_has_the_prompt_of_transformers_with_tools_and_without` in `tests/test_prompts.py`.

**Cost.** None.
