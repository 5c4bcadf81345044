# A number that its schema forbids was given an exponent that made it valid

**Status:** fixed

**Found by** an independent test of the mended grammar.

**How it showed.** Asked for a price of 2.50 as an `integer`, SmolLM2-135M returned `2.50000000000000055e+050`. 9d86995d returned 2, and made 366 of 36.6.

**Cause.** `2.5e6` is a valid integer, so the grammar allows `2.5`. After that, only an exponent can end the number. The same holds for a number beyond its bounds.

**Fix.** Where the mask allows nothing but more of a mantissa or an exponent, the sampler looks at the unmasked logits. If the model would have picked a forbidden token, and over half of its probability lies on digits and endings, it has a number in mind. Should that number then get an exponent, the answer fails with `schema_not_followed`, and the error names it. That needs no validator, so it covers tools that are not strict.

The first fix failed as soon as over half of the probability was on forbidden digits and endings. An independent test broke it both ways. Under `enum: [10, 25, 50, 100]`, 18 of 20 answers failed after the `1`. And 3 of 72 sampled integers still got an exponent, as no one step had over half. Digits are still steered, as by any grammar: 155 under a maximum of 100 becomes 15.

Two other ways were weighed. Forbidding `2.5` again would turn a valid `2.5e6` into 2. Letting every mantissa end, and leaving it to the validator, would also fail the answers of a model that has no number in mind and ends one by chance.

That fix failed requests, and [one rule for all types](../overruling.md) has replaced it.

**Test.** `tests/test_steered_numbers.py`, and `crates/chat/src/grammar/tests/overruled.rs`.
