# The greatest floats, and letters that a class has twice, were forbidden

**Status:** fixed

**Found by** an independent test of the gateway.

**How it showed.** Under `minimum: 0`, `1e+308` became `1e+30`, and `5e-324` lost a digit too. `^[a-z&&]+$` and `^[+--]+$` did not take their own letters.

**Cause.** A bounded number had only the exponents at which all digits make a float. Rust's patterns take `&&`, `--` and `~~` for operators.

**Fix.** The two outermost exponents have the digits that fit. A doubled letter is escaped unless a class follows, which keeps a `custom` tool's `[a-z&&[^x]]`.

The same test found that a `duration` cannot be `PT1.5H`. JSON Schema takes that format from RFC 3339, which has no such fraction, so it stays.

**Test.** `the_greatest_and_the_least_float_pass_a_bound` and the next test in `crates/chat/src/grammar/tests/arguments.rs`.

**Cost.** A float with no upper bound has a longer rule.
