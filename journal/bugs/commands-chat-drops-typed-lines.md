# `relay chat` dropped typed lines, and one stray byte ended it

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** Of two lines typed during an answer the second was lost. A byte of Latin-1 ended the conversation.

**Cause.** The line editor dropped what it had read ahead, and any error of its was fatal.

**Fix.** It keeps its buffer. After a stray byte the line so far is offered again, with U+FFFD in that place, and is not sent. The editor still drops what was read together with that byte, so such a paste is seen to stop there.

**Test.** `test_a_chat_answers_every_line_that_is_typed_ahead_and_outlasts_a_stray_byte` in `tests/test_terminal.py`.

**Cost.** None.
