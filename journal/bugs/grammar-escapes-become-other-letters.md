# An escape became another letter

**Status:** fixed

**Found by.** An independent test of the gateway.

**How it showed.** `Z\u00fcrich` became `Z\u000frich`, and `a\/b` became `a\tb`.

**Cause.** llguidance's strings have `\u` only for control characters, and never `\/`. Nor had our keys.

**Fix.** We write the terminals for strings. Each letter of a pattern, a format, an enum or a key stands for all of its usual spellings.

**Test.** `crates/chat/src/grammar/tests/spellings.rs` and `tests/test_valid_answers.py`.

**Cost.** Larger grammars.
