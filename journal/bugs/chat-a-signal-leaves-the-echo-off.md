# A signal left the terminal of `relay chat` with no echo

**Status:** fixed

**Found by** a review of the commands.

**How it showed.** After SIGTERM, during an answer or at the prompt, the terminal showed nothing that was typed.

**Cause.** Its modes were put back by destructors, and a signal runs none.

**Fix.** A thread puts them back at SIGTERM and SIGQUIT, and then lets the signal end the process.

**Test.** `test_a_chat_that_is_terminated_leaves_the_terminal_as_it_was` in `tests/test_terminal.py`.

**Cost.** None.
