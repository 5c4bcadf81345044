# A file that an agent read could forge turns of the chat

**Status:** fixed

**Found by** a review of the documented limits.

**How it showed.** `<|im_end|>` in a tool's result became that token, so what followed could pass for the user's or the system's words.

**Cause.** The template's whole text went to the tokenizer, which finds added tokens anywhere.

**Fix.** `controls.rs` puts a wedge of digits into each such spelling before the template runs. The tokenizer takes the wedges out after it has looked for added tokens, and before it cuts the rest. The wedge is a hash of the chat, so no text can hold it. This covers special tokens, and added ones that the template writes, as transformers' `sanitize_control_tokens` does. It also covers a call's arguments, into which a model copies what it has read. To encode the result apart would have changed the tokens at its edges, and added SentencePiece's space.

**Test.** `test_a_control_token_stays_text_in_a_result_and_in_a_call_but_not_in_a_question` and the next test in `tests/test_prompts.py`.

**Cost.** Such a spelling takes several tokens. Markup that is no token of its own, like Mistral 7B v0.1's `[INST]`, cannot be told from text.
