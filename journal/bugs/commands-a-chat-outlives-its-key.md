# An open chat outlived a replaced key, and could send a prompt to the peer that was shut out

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** A founder had `relay chat` waiting for a question, and replaced her key. The chat ran on. Her next question ended it with the right error, but in half of the runs the shut-out peer had computed the prompt by then.

**Cause.** The watch for a replaced key or a removal shared a thread with the line editor, which blocks it.

**Fix.** A chat watches from a task, which puts the terminal back and ends the process. The editor stays on the main thread, where its signals arrive.

**Test.** `test_a_chat_that_waits_for_a_question_ends_with_its_key` in `tests/test_shut_out.py`.

**Cost.** None.
