# The dashboard showed `2*3*4` as 234

**Status:** fixed

**Found by** an independent test of the dashboard.

**How it showed.** `__init__` read "init", `C:\Users\*.txt` lost a backslash, and lines such as `[1]: https://…` vanished. So did a table's cells beyond its width, and the brackets of `handlers[i](x)`.

**Cause.** CommonMark expects a writer who escapes such signs. A model does not.

**Fix.** `as_meant.rs` reads each element's place in the text, and puts back marks that follow an operand, backslashes of paths and formulas, and lines that made no element.
Escaping the text before it is parsed was rejected, since that must know where code is, which takes the parser.

**Test.** `test_an_answer_keeps_the_signs_that_are_no_markup` in `tests/test_dashboard_faults.py`, and those of `markdown.rs`.

**Cost.** Stress within a word, `__one__` word, an entity and an escape such as `\[` show their signs. A lone `*word*` that was meant as a pattern is still slanted.
A line that begins with `> 5` or `- 5`, with the space, is a quotation or a list, as in any Markdown.
