# Thoughts that had spent their budget were ended with a text's first token

**Status:** fixed

**How it showed.** Found by reading. With a GGUF file that asks for a first token, such as `<s>`, that token was forced into the answer before `</think>`.

**Cause.** The end of the thoughts was tokenized as a chat's prompt is, which begins with that token.

**Fix.** It is tokenized as plain text.

**Test.** `thoughts_that_are_cut_short_end_without_a_chat_s_first_token` in `crates/model/tests/checkpoints/text.rs`.

**Cost.** None.
