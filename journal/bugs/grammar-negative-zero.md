# An integer could not be `-0.0`

**Status:** fixed

**Found by** an independent test of the APIs, beside jsonschema.

**How it showed.** 30 of 4,768 valid texts were refused.

**Cause.** Only a `number` with no `enum` had a sign before its zero.

**Fix.** An integer has one too, if it may be negative. Elsewhere the model is denied the sign, and writes the same value without it.

**Test.** `at_the_edges_of_bounds_and_formats` in `crates/chat/src/grammar/tests/spellings.rs`.

**Cost.** None.
