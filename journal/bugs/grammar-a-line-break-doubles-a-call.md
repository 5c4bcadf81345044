# A line break after a call forced a second call

**Status:** fixed

**Found by** an independent test of the mended grammar.

**How it showed.** Under a template that ends a call with a line break, a model that meant one call made it twice.

**Cause.** The line break could only begin what stands between two calls.

**Fix.** The turn may end after it too.

**Test.** `a_line_break_after_a_call_forces_no_other` in `crates/chat/src/grammar/tests/wrappers.rs`.

**Cost.** None.
