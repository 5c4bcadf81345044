# DeepSeek V4 lost its earlier thoughts where it had tools

**Status:** fixed

**Found by** reading the prompt of a history with calls, beside a public copy of DeepSeek's encoder.

**How it showed.** After each tool's result, the prompt had none of the model's thoughts, not even those of the turn under way. DeepSeek's encoder keeps them all if there are tools.
The prompt also no longer began with the one before it and its answer, so that answer's KV cache was of no use.

**Cause.** Our template keeps thoughts if `tools` is set. But it lists no tools, so we describe them in the system message, and then gave the template none. No test rendered this template.

**Fix.** A template that writes calls and lists no tools is still given them.

**Test.** `test_deepseek_v4_sees_its_earlier_thoughts_only_where_it_has_tools` in `tests/test_markup.py`.

**Cost.** Its prompts are longer by those thoughts.
