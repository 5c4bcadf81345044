# Python's `\x` in a list became other letters

**Status:** fixed

**Found by** an independent test of the gateway, with a scripted model.

**How it showed.** Under a template that writes lists as Python does, `['\x1b[0m']` was overruled at the `x`.

**Cause.** The rules and the reader had Python's quotes and words, but only JSON's escapes.

**Fix.** Both have `\x` and `\U` there.

**Test.** `a_list_as_python_writes_it_has_python_s_escapes` in `crates/chat/src/grammar/tests/spellings.rs`.

**Cost.** None.
