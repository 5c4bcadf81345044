# In tags, a string was replaced if its parameter also allowed another type

**Status:** fixed

**Found by.** An independent test of the gateway.

**How it showed.** Under a string or a list, `notes.txt` became `"path"`. Under a string or an integer, `main` became 1.

**Cause.** The grammar demanded quotes of such a string, and no template writes them.

**Fix.** Grammar and reader open every union through one module, `crates/chat/src/schema`. A bare string is allowed beside JSON, and the reader decides once
the value is whole: it is JSON if that follows the schema, and else a string.

**Test.** `crates/chat/src/grammar/tests/spellings.rs`.

**Cost.** Such a value is not streamed in pieces. Where a string may begin with a bracket, only the validator checks what a list beside it holds.
