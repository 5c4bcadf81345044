# The dashboard showed the year 1999 as 2025

**Status:** fixed

**Found by** an independent test of the dashboard.

**How it showed.** The lines `2024. A good year` and `1999. Older` were numbered 2024 and 2025. Signs were lost in `>= 5`, `α*β*γ`, `２*３*４`,
`[1](2)`, `_private and other_`, and in `x`, `=` and `5` on three lines.

**Cause.** Markdown keeps only a list's first number, and reads the others as a quotation, stress, a link and a heading. `as_meant.rs` took only ASCII
for operands.

**Fix.** `numbers.rs` gives each item the number that was written, unless all are 1. An operand is any digit, or a letter that has a case, so stress
still works in scripts that put no space before it. A `>` right before `=` or a number, an underline of fewer than three signs, a link that leads to
no web page, and underscores around several words that begin in lower case are shown as written.

**Test.** Those of `markdown.rs`, and `test_a_list_shows_the_numbers_that_were_written` in `tests/test_dashboard_faults.py`.

**Cost.** `_very good_` and `[the manual](README.md)` show their signs. `長さ*幅*高さ` cannot be told from stress, nor `> 5` from a quotation, so both are
still formatted, until [the default was turned round](dashboard-drops-signs-and-indentation.md).
