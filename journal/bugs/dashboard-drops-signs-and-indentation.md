# The dashboard dropped signs and indentation from code, sums and drawings

**Status:** fixed

**Found by** an independent test of the dashboard.

**How it showed.** `x.replace('_', ' ').split('_')` lost its underscores, a triangle of asterisks became rules, `+ 30` and `- 5` became bullets, and Python with no fence lost its indentation.

**Cause.** Any mark was taken for markup unless it was a listed exception. Two earlier passes had each added exceptions.

**Fix.** The default is turned round, so that a mark is hidden only where it clearly goes with words.

- `stress.rs` hides bold marks that stand apart around words, and single marks only around a title or a sentence. Around one word they may be a pattern's, so the word is stressed and they are shown too.
- `line_marks.rs` puts an unseen character before each sign at a line's start that is not clearly a bullet, a quotation, a heading or a rule, and the text is read again. Undoing such blocks in the parser's events, as before, cannot bring back the lines that they have regrouped.
- Backslashes, indentation and runs of spaces are always shown.

**Test.** In `markdown.rs`, 200,000 random texts of signs and expressions must be shown as written, to the space. `tests/test_dashboard_truth.py` reads the cases above in a browser.

**Cost.** `*word*` and `snake\_case` show their signs, and a list with an item that begins with a number keeps its dashes. `x **a** y`, and a dash before a word, are still taken for markup.
