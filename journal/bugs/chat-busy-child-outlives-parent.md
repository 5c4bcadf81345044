# A busy child process outlived its gateway by minutes

**Status:** fixed

**How it showed.** A gateway was killed while a template worked on 9,000 messages. The child went on using a core, which its limit allows for 125 s.

**Cause.** A child noticed that its parent had gone only between calls, by the closed pipe.

**Fix.** On Unix, the thread that watches a child's cost also ends it when its parent has changed. For Windows, see `chat-sandbox-on-windows.md`.

**Test.** `test_a_busy_sandbox_ends_with_its_gateway` in `tests/test_sandbox.py`.

**Attacked.** Only by reading. A child notes its parent as it starts. If that is killed in those few milliseconds, the child finishes its first call, within that call's limit.

**Cost.** None.
