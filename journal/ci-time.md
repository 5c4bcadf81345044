# What may run side by side in CI

**Decision.** Compiling and installing overlap, and on 16 cores or more Python's tests run several files at once. Rust's test binaries still run one after
another, and the gate runs alone. No test, limit or seed changed.

## The problem

`.ci/run` took 37 minutes on 32 cores from a cold checkout, of which the gate is 16.5. One run of `scripts/test` took 21.6 minutes, and kept 4 cores busy on average:

| | was | why | now |
| --- | --- | --- | --- |
| Python's 227 tests | 600 s | they wait for timers and emulated steps, and use about half a core | 219 s with four workers, on four busy cores |
| one test of manifests | 157 s | it makes thousands of tiny calls of the model from one thread, and 31 others spun beside each | 3 s, with the same changes tried on 25 threads |
| the gate's release build, and the installs | after the tests, and between them | | beside clippy and the tests' build |

## The options

- **pytest-xdist, a file to a worker.** Taken. A file's tests share swarms and a browser, so files are not split, and the longest, 120 s, is the bound. Swarms listen on
  ports that the kernel chooses, or in namespaces of their own, so they do not meet.
- **Rust's binaries side by side.** About three more minutes. But the simulations take all cores, and the tests of real processes then miss their deadlines.
- **The gate beside the tests.** The largest gain, and refused for the same reason: a CI that fails by chance costs more than a slow one.
- **Clippy in a target folder of its own.** It would overlap its 40 s with the build, and compile every build script twice.
