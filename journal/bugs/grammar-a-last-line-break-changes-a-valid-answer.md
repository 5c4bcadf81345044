# A line break after valid JSON changed its value

**Status:** fixed

**Found by** an independent test of the gateway, with a scripted model.

**How it showed.** A model wanted to end `{"city": "Oslo` with the one token `"}\n`, as the vocabularies of Llama 3 and Qwen have it. Its second choice went on with the string, and the caller got "Oslo or Bergen".

**Cause.** The rules had no blank space after the JSON.

**Fix.** A token stands if it completes the answer and has only blank space after that. Blank space in the rules would have cost every answer one more token, and a model with no end token its end. Any other token that is forbidden only for its last blank space is written without it.

**Test.** `test_blank_space_may_follow_a_json_answer` and the test after it, in `tests/test_meant_calls.py`.

**Cost.** None.
