# A number with a bound lost its exponent

**Status:** fixed

**Found by.** An independent test of the gateway.

**How it showed.** Under `minimum: 0`, 2.5e-05 became 2.5. In the same way the format `ipv6` changed `::ffff:1.2.3.4`, and `duration` could not end at
`PT1H30S`.

**Cause.** llguidance allows an exponent only where there is no bound, and its patterns for those formats are too narrow.

**Fix.** We write the terminals for numbers and formats. A number's is exact, with or without an exponent, so it also binds a tool that no validator checks.

**Test.** `crates/chat/src/grammar/tests/spellings.rs` and `tests/test_valid_answers.py`.

**Cost.** An `integer` may come as `5.0` or `2.5e6`, as JSON Schema allows. A model that wants a number out of bounds can begin it, and must then add an
exponent.

**Left.** Within bounds, a mantissa lies between 0.001 and 1000. Under a `multipleOf` that is no power of ten, it has up to three digits, with the point after
the first.
