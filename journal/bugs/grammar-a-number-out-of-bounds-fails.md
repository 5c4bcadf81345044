# A request fails where its model begins a number beyond the schema's bounds

**Status:** open (other)

**Found by** an independent test of the gateway.

**How it showed.** For a `confidence` from 0 to 1, SmolLM2-135M got `schema_not_followed` with 13 of 24 seeds, and with 2 of 24 once the prompt had the schema. 9d86995d led it to a valid number.

**Cause.** `9.5e-1` is valid there, so a number may begin with 9. Only later tokens show that the model means 95, and [no exponent is made up](grammar-an-exponent-rescues-an-invalid-number.md).

**Tried.** Both other ways have been run. To forbid that 9 turned a valid `3e-05` into another value. To let the grammar finish the number gave values far from the model's. Mantissas of one digit would not help, since most tokenizers give each digit a token. A fix must hold a number's tokens back, and write it again under a stricter rule.

**Test.** `test_a_model_that_was_not_told_the_bounds_is_led_within_them` in `tests/test_steered_numbers.py`, expected to fail.

**Known issue.** If a model begins a number that only an exponent could bring within its schema, such as 95 under a `maximum` of 1, the request fails with `schema_not_followed`. Name the bounds in the prompt.
