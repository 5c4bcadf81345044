# On Windows a child was limited by the clock, and outlived its gateway

**Status:** fixed

**How it showed.** Under Wine 8.0, a call that slept for 2 s was ended for taking over 0.5 s of CPU, as an honest one would be on a busy machine. A child whose parent had gone worked on to the end of its call.

**Cause.** Both the CPU time and the parent were asked for only on Unix.

**Fix.** `sandbox/system.rs` asks Windows for the process's times, and looks whether the pipe from the parent has broken.

**Test.** By hand, with the sandbox and a stand-in service under Wine: the sleeping call succeeds, one that spins ends after 0.5 s, and an orphan stops within 0.1 s. CI runs nothing on Windows, so only the Unix half has
a test, `test_a_busy_sandbox_ends_with_its_gateway` in `tests/test_sandbox.py`.

**Attacked.** Under Wine 8.0, for a watcher that is stuck behind the pipe's reader, and for a sibling that keeps a pipe open. A call that spins was ended within 0.9 s after an idle second, after 400 quick calls and
behind a request of 1 MiB, and one that takes memory was ended too. Four busy children and an idle one all went with their parent. Nothing was found.

**Cost.** Two calls of `unsafe` code.
