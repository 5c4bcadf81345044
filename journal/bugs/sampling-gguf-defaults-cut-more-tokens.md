# A GGUF file's default sampling kept fewer tokens than llama.cpp's

**Status:** fixed

**Found by** an independent comparison with llama.cpp.

**How it showed.** After one prompt, llama.cpp drew from 13 tokens, and we from 7.

**Cause.** We took llama.cpp's numbers, but applied top-p and min-p after the temperature, and it applies them before.

**Fix.** `Sampling` has `temperature_last`, which GGUF files recommend. A checkpoint's settings are hashed into its identity, and do not say what kind of file they came from. To add that would have made every volunteer fetch its weights again. So the kind is presumed from the form of the stored tokenizer, and bytes are added only where that would be wrong.

**Test.** `a_temperature_that_comes_last_changes_the_odds_and_not_what_is_kept` in `crates/model/tests/sampling.rs`, and a test of the stored bytes in `crates/model/src/checkpoint/gguf_tokenizer.rs`.

**Cost.** A seed gives another answer at a GGUF file's defaults. Older peers cannot read the two new settings.
