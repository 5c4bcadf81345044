# OLMo 3's calls came back as text

**Status:** fixed

**Found by** a review of the grammars.

**How it showed.** `<function_calls>f(city="Oslo")</function_calls>` was an answer's text, and no tool was called.

**Cause.** A model's own marker opens a call, unless a plain answer has it too. That was looked for in the whole prompt, and OLMo's instructions name the marker.

**Fix.** Only what follows the question counts. After its marker the model is led into the form that it was asked for.

**Test.** `olmo_s_marker_opens_a_call_though_its_instructions_name_it` in `crates/chat/src/grammar/tests/call_formats.rs`.

**Cost.** None.
