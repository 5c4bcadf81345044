# Under `tool_choice: "none"`, a call came back as the answer's text

**Status:** fixed

**Found by.** Independent tests of the gateway and of its clients.

**How it showed.** SmolLM2 wrote `<tool_call>` and a call as its `content`. In harmony the call became thoughts, and the answer was empty.

**Cause.** The field only turned the reader off.

**Fix.** A grammar forbids a call's marker. That alone was not enough: SmolLM2, to which the marker is several tokens, wrote `<tool_call]` and the same call. So
a model that was taught our format, or whose calls have no marker, is also asked for words in a last system message. Both sizes of SmolLM2 then answered in
words.

**Test.** `crates/chat/src/grammar/tests/turns.rs` and `tests/test_constraints.py`.

**Cost.** The gateway picks such an answer's tokens, and refuses `ignore_eos` for it. After the added message, the next turn computes this answer's KV cache
again.

**Left.** Free text can always resemble a call. A model whose own template has a marker of several tokens is not asked, and may misspell it.
Five wordings were tried, and each stopped the calls. After a tool's result, none got a useful answer from either size of SmolLM2. The chosen one kept their
answers to a plain question right.
