# `relay reference --device vulkan` ended in SIGSEGV after its right answers

**Status:** fixed

**Found by** an independent test of the GPU paths.

**How it showed.** The exit code was 139, and a debugger showed both threads. On a busy machine with Mesa on LLVM 15 it did not show in 80 runs, so the test adds an exit handler that always crashes.

**Cause.** `exit` runs the driver's handlers, which take it apart, while other threads still free GPU memory or compute. No command waits for those threads, since a long batch must not hold up its end.

**Fix.** The process ends by `_exit`, once its output is flushed. To drop the model before the last reply would have mended only the run that ends well, and only that command.

**Test.** `a_reference_run_ends_with_its_own_exit_code_even_while_sessions_are_on_the_gpu` in `crates/relay/tests/swarm/gpu/vulkan.rs`.

**Cost.** Tools that write at the exit, such as those for coverage, get no turn.
