# A stopped terminal stopped a peer, and a second signal did not end it

**Status:** fixed

**How it showed.** After Ctrl-S, a peer still ran 10 s after a second SIGTERM.

**Cause.** The thread that takes signals was blocked in writing a note. A log line would have blocked the thread that does the networking.

**Fix.** A thread of its own writes stderr, and drops lines beyond 16,384. Another ends the process 2 s after a second signal, since stdout may still block.

**Test.** `tests/test_stopped_terminal.py`.
