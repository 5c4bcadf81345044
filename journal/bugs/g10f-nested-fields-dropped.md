# G10f. Fields inside messages and settings were dropped

**Status:** fixed

**How it showed.** A message's `function_call` and `images`, `text.verbosity` and `output_config.effort` had no effect, and were not named in
`Ignored-Fields`.

**Cause.** The tables of fields were applied only to the top of a request.

**Fix.** A message's `function_call`, media, `refusal`, `prefix` and `partial` are refused unless they are empty. What is left of `text`, `reasoning`
and `output_config` goes through the same tables as any field, and is refused or named. `output_config.effort` goes to the template, like the other
APIs' efforts.

**Test.** `test_what_is_not_obeyed_is_refused_by_name` and `test_empty_fields_of_a_message_pass_and_unknown_nested_fields_are_named` in
`tests/test_fields.py`.

**Attacked.** Other keys were still dropped: see `gateway-inner-keys-dropped.md` and `gateway-thought-budget-ignored.md`.

**Cost.** None.
