# A poem's lines, and HTML with no fence, ran together

**Status:** fixed

**Found by** an independent test of the dashboard.

**How it showed.** They were shown as prose.

**Cause.** Markdown joins a paragraph's lines.

**Fix.** Line ends are kept, and a block of HTML is shown as code.

**Test.** `test_an_answer_keeps_its_lines` in `tests/test_dashboard_faults.py`.

**Cost.** None.
