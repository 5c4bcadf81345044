# A request failed where its model began a number beyond the schema's bounds

**Status:** fixed

**Found by** an independent test of the gateway.

**How it showed.** For a `confidence` from 0 to 1, SmolLM2-135M got `schema_not_followed` with 13 of 24 seeds, and with 2 of 24 once the prompt had the schema. 9d86995d led it to a valid number.

**Cause.** `9.5e-1` is valid there, so a number may begin with 9. Only later tokens show that the model means 95, and [no exponent is made up](grammar-an-exponent-rescues-an-invalid-number.md).

**Tried.** Both other ways have been run. To forbid that 9 turned a valid `3e-05` into another value. To let the grammar finish the number gave values far from the model's. Mantissas of one digit would not help, since most tokenizers give each digit a token. A fix must hold a number's tokens back, and write it again under a stricter rule.

**Fix.** The number's text is held back, and [amended if only an exponent could save it](../overruling.md). The answer says that the model was overruled.

**Test.** `test_a_forbidden_number_becomes_a_valid_one_with_no_exponent_as_in_the_reference` in `tests/test_steered_numbers.py`.
