# A GGUF file's repetition penalty had no window

**Status:** fixed

**Found by** an independent comparison with llama.cpp.

**How it showed.** With a penalty of 1.3 in its file, SmolLM2 could not repeat a password from 100 tokens back, even at `penalty_last_n` 0.

**Cause.** That key and `sequence` were not read, and `Sampling` had no window.

**Fix.** `Sampling` has `repetition_penalty_range`. A step that a file's sequence lacks is off, and an order that we cannot follow is refused.

**Test.** `the_repetition_penalty_counts_only_its_range` in `crates/model/tests/sampling.rs`, and the tests in `crates/model/src/recommended.rs`.

**Cost.** A file with a penalty and another window than 64, or with a sequence of its own, gets a new identity.
