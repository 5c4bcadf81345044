# `relay chat` cut what was pasted during an answer

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** Of 5,003 letters, 4,095 were asked. A paste of three lines became three questions, and erasing an `é` lost all that followed.

**Cause.** During an answer the terminal edited lines by itself.

**Fix.** It now passes the bytes on as they come, with its brackets around a paste.

**Test.** `test_what_is_typed_or_pasted_during_an_answer_is_asked_whole` in `tests/test_terminal.py`.

**Cost.** What is typed during an answer shows only at the next prompt.
