# More fields that were neither obeyed nor refused

**Status:** fixed

**How it showed.** Found by reading, after G10. The model was not shown a tool result's `is_error`, nor a namespace's description. Ollama's chat began
a new turn after a last message from the assistant, which Ollama continues. `thinking: false` turned thoughts on.
`chat_template_kwargs.add_generation_prompt`, a response's stored `prompt` and its `include` of log probabilities, `layer`, `normalize` and a dozen
names from other servers had no effect.

**Cause.** Each was unknown to the reader of its API.

**Fix.** A failed result begins with `Error: `, a namespace's description goes before that of its first function, and Ollama's last message is
continued. The others are refused by name.

**Test.** `test_the_model_is_shown_that_a_tool_failed_and_what_a_namespace_is_for`, `test_ollama_continues_a_last_message_from_the_assistant` and
`test_what_is_not_obeyed_is_refused_by_name` in `tests/test_fields.py`.

**Attacked.** Only as to the keys inside messages and tools, where [some still passed](gateway-known-keys-in-another-form.md).

**Cost.** Those three kinds of request have another prompt than before, and so another digest.
