# A `custom` tool's Lark grammar is not enforced

**Status:** open (answers)

**Found by.** A review of the docs.

**How it showed.** A `custom_tool_call` may have an input that its grammar does not allow.

**Cause.** The model writes that input as a function's string argument, and the grammar was only shown to it.

**Tried.** A grammar whose syntax is `regex` is now enforced, as the string's pattern. For Lark, each terminal would be respelt with JSON's escapes. A trial
with a line and then a line break failed: the line's terminal takes the backslash of `\n`, which might begin `\"`, and the lexer never goes back. That would
forbid every valid patch of Codex's. A check of the finished input was not built: it would end the turn with an error, where the tool now tells the model what
was wrong.

**Test.** `test_a_custom_tool_s_input_follows_its_grammar` in `tests/test_constraints.py`.

**Known issue.** A `custom` tool's Lark grammar is shown to the model and not enforced, so its input may break it. A `regex` is enforced.
