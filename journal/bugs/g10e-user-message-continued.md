# G10e. `continue_final_message` put the user's words into the assistant's turn

**Status:** fixed

**How it showed.** With a last message from the user, the prompt ended in the assistant's turn and the user's text.

**Cause.** The last message's role was not looked at. Its calls were dropped too, `/v1/messages` overwrote the field, and `add_generation_prompt:
true` beside it was ignored.

**Fix.** The last message must be the assistant's, with no calls. All else is refused by name.

**Test.** `test_what_is_not_obeyed_is_refused_by_name` in `tests/test_fields.py`.

**Attacked.** Read beside each API's reader, and the stock clients' tests were run. Nothing was found.

**Cost.** None.
