# One keyword left a tool with no schema at all

**Status:** fixed

**Found by.** An independent test of the gateway.

**How it showed.** Beside a pattern with a look-ahead, or the `maximum` of a 64-bit integer, another parameter's enum did not bind.

**Cause.** If the library refused any part of the schema of a tool that was not strict, any object was allowed.

**Fix.** Such a tool's schema no longer passes through the library. Our rules skip each keyword that they cannot enforce.

**Test.** `crates/chat/src/grammar/tests/spellings.rs`.

**Cost.** None.
