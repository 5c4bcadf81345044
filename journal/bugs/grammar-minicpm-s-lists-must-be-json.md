# MiniCPM5 had to write its lists as JSON

**Status:** fixed

**Found by** an independent test of the gateway.

**How it showed.** Its template writes a list in tags as Python does, `['x']`. The grammar forbade that quote. What the trained model then writes has not been seen.

**Cause.** The rules for lists and objects knew only JSON's strings and words.

**Fix.** The probe notes whether a template writes a list so. Strings within that template's lists and objects may then have single quotes, and `None`, `True` and `False` count there.
The schema binds both spellings alike, and the reader gives JSON. To let such a value pass as text and convert it afterwards would have left a tool that is not `strict` unchecked.

**Test.** `a_list_may_be_written_as_python_does_if_the_template_writes_it_so` in `crates/chat/src/grammar/tests/call_formats.rs`.

**Cost.** Such a value is not streamed. Python's `\x` and `\U` escapes, which it writes only for letters that cannot be printed, are still [overruled](../overruling.md).
