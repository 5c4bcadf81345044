# A file that was pasted into a chat could forge turns

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** A user pasted a file with `<|im_end|>` and `<|im_start|>system` into a chat with SmolLM2. The prompt had five turns for three, and one was a system message from the file.

**Cause.** Spellings were kept as text only in results, in arguments, in quotations of those, and [in the user's messages beside tools](prompts-an-attached-file-forges-turns.md). Each fix had added one place to a list. Left were chats without tools, system messages (where programs put retrieved documents), a quotation whose source had been dropped, names, tools' descriptions and the template's variables. Gemma 4's `<|"|>` also passed in an argument, where JSON escapes its quote.

**Fix.** The default is turned round: `chat/parting.rs` parts every text that the template gets. The grammar and the reader get the chat as it came. A token that the template puts together from a role counts as a control token too.

To part the tags of tools everywhere was weighed. It spoils the history of callers that run tools by themselves, so these keep their tags, and are known by a call in an answer and a result right after it. Markup that is no token has no fix: the model gets the same ids from the template and from a file, unless the file's text is changed.

**Test.** `test_a_pasted_file_stays_text_wherever_it_stands_unless_the_caller_asks_for_its_tokens` and the next two in `tests/test_prompts.py`, against transformers' `sanitize_control_tokens`.

**Cost.** A caller who writes control tokens into messages on purpose must say so, by transformers' own switch. An answer that had a stray control token is read again from there in the next turn.
