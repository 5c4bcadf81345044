# A file that an agent attached to a question could forge turns

**Status:** fixed

**Found by** a review of the fix for tools' results.

**How it showed.** `<|im_end|>` in a user's message became that token. Agents put the files that their user names there, and some pass results on so too.

**Cause.** Spellings were kept as text only in results, arguments and quotations of those.

**Fix.** In a chat with tools, the user's messages are treated as results are. The prompt is that of transformers with `sanitize_control_tokens`.

To do so in every chat was weighed. It would differ from transformers' default, and from what 9d86995d documents, for callers who write control tokens on purpose. Without tools a forged turn can only change words, and nothing in a request tells a pasted file from the user's own text. So there a spelling is still the token, as it is in a system message and in a tool's description, which are instructions anyway.

An independent test found that a mere mention of `<tool_call>` then spoilt earlier calls, and that Qwen3 no longer knew a user's `<tool_response>`. A message with only such tags is left as it is.

**Test.** `test_a_file_that_an_agent_attaches_to_a_question_forges_no_turn` in `tests/test_prompts.py`.

**Cost.** A caller who gives tools and wants a control token in a user's message must send token ids.
