# A known key was dropped in silence if it had another form, or if its neighbour said something else

**Status:** fixed

**How it showed.** Found by attacking [the fix for a neighbour's keys](gateway-keys-that-a-neighbour-reads.md). Thoughts as a list in a chat's `reasoning`, or as plain text in a response's, never reached the model.
Nor did the second of two different thoughts or names, a namespace's `parameters`, or an Anthropic `tool_result` within another.

**Cause.** A key counted as read once its object knew it. Only a tool's keys were compared with each other.

**Fix.** Each is named in `Ignored-Fields`. A result within a result is refused.

**Test.** `test_a_known_key_that_goes_unread_for_its_form_or_for_another_is_named` and `test_a_result_within_a_result_is_refused` in `tests/test_fields.py`.

**Attacked.** Independently, but only by reading. No hole was seen.

**Cost.** None.
