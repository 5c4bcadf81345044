# Ctrl-C in `relay chat` discarded what had been typed during the answer

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** The next question was typed while an answer ran, and Ctrl-C stopped that answer. The prompt was then empty.

**Cause.** The text waits in the terminal's queue, which the kernel flushes at a signal's key.

**Fix.** `NOFLSH` is set during an answer.

**Test.** `test_stopping_an_answer_keeps_what_was_typed_during_it` in `tests/test_terminal.py`.

**Cost.** None.
