# Closing a peer's terminal was a crash

**Status:** fixed

**Found by** an independent review of the code.

**How it showed.** The peer died by SIGHUP, and the next request got 503 after 28 s although another holder lived.

**Cause.** Only SIGINT and SIGTERM were caught.

**Fix.** SIGHUP is a first stop signal and never a second, unless it was ignored at the start. A node's failed write to its terminal no longer ends it, which would cut the handover short.

**Test.** `tests/test_closed_terminal.py`.

**Cost.** None.
