# An effort did not make DeepSeek V4 think

**Status:** fixed

**Found by** a scripted model with DeepSeek V4's markup, through all four chat APIs.

**How it showed.** With `reasoning_effort: "high"`, or its like in the responses and Ollama APIs, the prompt ended with closed thoughts. Likewise, `none` did not stop the thoughts of a template
such as Qwen3's. Nothing said that the field had no effect.

**Cause.** These templates have a switch and know no efforts. Only for Gemma 4 was an effort turned into the switch.

**Fix.** It is for every template, unless the request sets the switch itself. Gemma 4's own rule is gone.

**Test.** `test_an_effort_turns_thoughts_on_or_off_where_a_template_has_only_a_switch` in `tests/test_fields.py`.

**Cost.** Whoever names an effort to such a model now pays for its thoughts. MiniMax-M3 then always thinks, where it had decided for itself.
