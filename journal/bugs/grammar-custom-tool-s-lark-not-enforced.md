# A `custom` tool's Lark grammar was not enforced

**Status:** fixed

**Found by** a review of the docs.

**How it showed.** A `custom_tool_call` could have an input that its grammar does not allow.

**Cause.** The model writes that input as a function's string argument, and the grammar was only shown to it.

**Fix.** A grammar that does not recur, such as that of Codex's patches, becomes one regular expression, which is the string's pattern. Every finished input is also checked whole, by that expression or else by llguidance, and fails with `schema_not_followed`.

The first try respelt each terminal with JSON's escapes. It failed on a line and then a line break: the line's terminal takes the backslash of `\n`, which might begin `\"`, and the lexer never goes back. A check alone would have ended an agent's turn at each malformed patch. llguidance does not export its parser of Lark, so the plain forms are read here.

An independent test found valid inputs refused: with ignored space at either end, and under `\<`. Both pass now. An ignored comment at either end is still refused.
An independent test found that seven lines of SQL, with dozens of uses of `\w`, then took too long to compile, so that every request was refused. A grammar with over four such classes is now only checked.

**Test.** `test_a_custom_tool_s_input_follows_its_grammar` in `tests/test_constraints.py`, and `tests/test_lark.py`.

**Cost.** The prompt shows the pattern too. As under any grammar, an invalid input is led to a valid one: a patch cannot have an empty line, though its tool might forgive that. Under a grammar that recurs, a wrong input ends the request, where the tool could have told the model.
