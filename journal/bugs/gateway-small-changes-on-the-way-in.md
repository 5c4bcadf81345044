# Three parts of a request changed or vanished with no word

**Status:** fixed

**Found by** an independent test of the gateway.

**How it showed.** A number of 23 digits in the schema of a `tool_addition` was rounded. A speaker's `name` was dropped, so two speakers became one. A question about a picture was answered if a prefill followed it.

**Cause.** `keep_numbers` did not look into such blocks. Nothing checked whether a template shows names. Only the last message counted as the question.

**Fix.** `keep_numbers` looks there too. Names are marked like the other parts of a conversation, and a lost one is named in `Ignored-Fields`: to write it in ourselves would give prompts that differ from transformers'. The search for the question passes over a prefill.

**Test.** The first three tests of `tests/test_inputs.py`.

**Cost.** None.
