# An exclusive minimum was let through

**Status:** fixed

**Found by.** An independent test of the gateway.

**How it showed.** A tool that was not strict got 0 under `exclusiveMinimum: 0, maximum: 0.5`.

**Cause.** llguidance's range has its lower bound if that is whole, and both bounds have the same whole part.

**Fix.** Our own terminals for numbers. The library still divides by a `multipleOf`, and is then given the first and the last multiple as inclusive bounds.

**Test.** `crates/chat/src/grammar/tests/spellings.rs`.

**Cost.** None.
