# In tags, only the root's `properties` counted

**Status:** fixed

**Found by.** An independent test of the gateway.

**How it showed.** Further keys, and keys under `allOf`, were lost. Behind a `$ref`, the string `"90210"` became a number.

**Cause.** The rules for tags had a walk through the schema of their own, which looked nowhere else.

**Fix.** One writer makes the members of objects and of calls in tags, and only their notation differs.

**Test.** `crates/chat/src/grammar/tests/spellings.rs`.

**Cost.** An argument whose type depends on the others is given out at the call's end.
