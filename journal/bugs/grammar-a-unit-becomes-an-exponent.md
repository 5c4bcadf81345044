# A unit became an exponent, and a multiple never ended

**Status:** fixed

**Found by** an independent test of the gateway.

**How it showed.** For an `integer`, SmolLM2-135M made `1.587e152` or the like of "1.5M people" with 3 of 24 seeds. For a multiple of 15 it made `2000000…` of 20 minutes, until `max_tokens`.

**Cause.** Whether a model has a number in mind was judged only at the token where it was thwarted, and a unit is no part of a number. The library's rule for multiples has no bound on digits.

**Fix.** A number is meant if the model had one in mind at any of its tokens. Such a number also fails once it has been made 20 digits longer.

That fix failed requests, and [one rule for all types](../overruling.md) has replaced it.

**Test.** `tests/test_steered_numbers.py`, and `crates/chat/src/grammar/tests/overruled.rs`.
