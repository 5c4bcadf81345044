# MiniCPM5 must write its lists as JSON

**Status:** open (answers)

**Found by** an independent test of the gateway.

**How it showed.** Its template writes a list in tags as Python does, `['x']`. The grammar forbids that quote. What the trained model then writes has not been seen.

**Cause.** The rules for lists and objects know only JSON's strings and words.

**Tried.** Nothing was built. To let such a value pass as text and convert it afterwards would hide JSON's rules too, as the lexer never goes back, and so leave a tool that is not `strict` unchecked. A fix needs a third spelling of strings.

**Test.** `a_list_may_be_written_as_python_does_if_the_template_writes_it_so` in `crates/model/src/grammar/tests/call_formats.rs`, expected to fail.

**Known issue.** A model whose template writes a call's lists and objects as Python does, such as MiniCPM5, is made to write them as JSON, and may then choose other values.
