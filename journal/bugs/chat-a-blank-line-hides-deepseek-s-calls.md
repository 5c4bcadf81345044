# DeepSeek V4 with a template was made to call tools in Qwen's markup

**Status:** fixed

**Found by** an independent test of the model families.

**How it showed.** With the template of DeepSeek-V4-Flash-0731, every chat with tools had another prompt than transformers': our list of tools, calls in `<tool_call>` tags, and no earlier thoughts.

**Cause.** The probe read a call's end off a call without arguments, in which DeepSeek writes a blank line. A call with arguments did not end so, and the probe gave up.

**Fix.** The end is read off a call that has an argument. The grammar and the reader take an empty call with the blank line or without.

**Test.** `test_deepseek_v4_is_shown_its_calls_in_its_own_markup` in `tests/test_family_prompts.py`, and `deepseek_may_write_a_blank_line_in_a_call_without_arguments` in `crates/chat/src/grammar/tests/call_formats.rs`.

**Cost.** None.
