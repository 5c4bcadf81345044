# `/v1/responses` refused a tool's picture that came as the user's

**Status:** fixed

**Found by** an independent test of the APIs.

**How it showed.** It gave 400, where a chat got an answer and a note.

**Cause.** A `function_call_output` was not known as a result.

**Fix.** It is.

**Test.** `test_a_response_goes_on_past_a_tool_s_picture_that_comes_as_the_user_s` in `tests/test_inputs.py`.

**Cost.** None.
