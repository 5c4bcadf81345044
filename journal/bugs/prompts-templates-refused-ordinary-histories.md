# Templates refused agents' ordinary histories and tools

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** These got a 400: with Mistral, a user's message after a tool's result; with Gemma 3, an assistant's text and call in two messages; with gpt-oss, an `enum` whose default is a number.

**Cause.** When a template raised an error, we only tried other places for system messages.

**Fix.** `chat/plainer.rs` makes the speakers take turns, and such defaults text. If the template still objects, each call gets its own turn, and then we list the tools ourselves.

**Test.** `test_harmony_lists_a_choice_whose_default_is_no_text` and the next test in `tests/test_prompts.py`.

**Cost.** A conversation that is refused in every form takes up to four times as many renderings, within the same limit on CPU.
