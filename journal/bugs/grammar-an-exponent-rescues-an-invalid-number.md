# A number that its schema forbids is given an exponent that makes it valid

**Status:** open (answers)

**Found by** an independent test of the mended grammar.

**How it showed.** Asked for a price of 2.50 as an `integer`, SmolLM2-135M returned `2.50000000000000055e+050`. 9d86995d returned 2, and made 366 of 36.6.

**Cause.** `2.5e6` is a valid integer, so the grammar now allows `2.5`. After that, only an exponent can end the number. The same holds for a number beyond its bounds.

**Tried.** Nothing in code. Forbidding `2.5` again would change valid answers. The number should be allowed to end, and the answer fail with `schema_not_followed`. Tools that are not strict would then need that check too.

**Test.** `test_a_model_that_writes_a_fraction_for_an_integer_is_not_made_to_add_an_exponent` in `tests/test_steered_numbers.py`, which is expected to fail.

**Known issue.** A model that begins a number which its schema forbids, such as 2.5 for an `integer`, is made to add an exponent. The value is then valid, and may be far from what it meant.
