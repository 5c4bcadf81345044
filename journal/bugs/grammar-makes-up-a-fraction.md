# A grammar made up the digits of a fraction

**Status:** fixed

**Found by** sampling SmolLM2-135M on numbers that their schemas forbid, with six seeds each.

**How it showed.** For a `number`, the version 3.11.2 became `3.1120769643019481` or the like five times, and three of those never ended. For an `integer`, 0.75 became `0.00000000000000000` and 1234.56 became `1234.00` every time, although 19.99 failed as it should.

**Cause.** The [last fix](grammar-an-exponent-rescues-an-invalid-number.md) looks only at numbers that may not end. These may. The model's token was forbidden, and its next choice was a digit. A valid `19.95` could so gain digits too, if the model wanted a comma after the last key.

**Fix.** Where a number may end and the model's own choice is forbidden, no point, exponent or decimal takes its place. If that choice is a second point, the answer fails with `schema_not_followed`.

Whole digits are still steered, as by any grammar: 85 becomes 8 under a maximum of 10, -5 becomes 5 under a minimum of 0, and 12:30 becomes 1230. An `integer` that no exponent could save is cut, as in 9d86995d: 1234.56 becomes 1234.0. To fail there was built, and taken out since it refuses every rating of 4.5. To fail at whole digits broke 18 of 20 answers under an `enum` of numbers. To end an integer at a forbidden comma would make 1 of 1,234,567.

That fix failed requests, and [one rule for all types](../overruling.md) has replaced it.

**Test.** `tests/test_steered_numbers.py`, and `crates/chat/src/grammar/tests/overruled.rs`.
