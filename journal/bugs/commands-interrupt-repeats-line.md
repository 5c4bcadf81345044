# Ctrl-C in `relay chat` left the answer's last line on the screen twice

**Status:** fixed

**How it showed.** On a terminal, after any interrupted answer.

**Cause.** The status line is padded to the screen's width, so the echoed `^C` began a new line, and the display was cleared from one line too low.

**Fix.** The cursor rests at the start of the status line.

**Test.** `test_an_interrupted_answer_leaves_no_line_twice` in `tests/test_terminal.py`.

**Cost.** None.
