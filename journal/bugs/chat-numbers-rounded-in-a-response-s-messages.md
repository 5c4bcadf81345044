# A call's long numbers were still rounded in a message of a response's input

**Status:** fixed

**How it showed.** `/v1/responses` takes a chat's messages too. In their `tool_calls`, an argument of 51 digits was shown to the model as `1e+50`.

**Cause.** `keep_numbers` looked in `input` only for items with `arguments` of their own.

**Fix.** It looks for every form of a call in all three fields that can hold a conversation.

**Test.** `test_a_long_integer_in_a_chats_message_among_a_responses_input_is_never_rounded` in `tests/test_sandbox.py`.

**Attacked.** A number of 51 digits deep inside a call's arguments was kept, and a result that is an object is refused. Both were tried in a chat, and the fields of a response were only read.

**Cost.** None.
