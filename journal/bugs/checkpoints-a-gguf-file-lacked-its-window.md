# A GGUF file of Mistral 7B v0.1 attended to every position

**Status:** fixed

**Found by** a review of the documented limits.

**How it showed.** Beyond 4,096 positions, such a file saw further back than the model was trained to, and than its folder does.

**Cause.** llama.cpp's converter writes no window for Mistral or Qwen.

**Fix.** A file with that model's shape and base for RoPE gets the window of 4,096, which transformers' `MistralConfig` has by default, just as DeepSeek's older files get their groups. Its fine-tunes share both. Qwen's window is off by default, so its files lack nothing. A fine-tune that changed the window leaves no trace in its file, and to refuse every file that might be one would refuse all.

**Test.** `a_gguf_file_of_the_first_mistral_gets_the_window_that_its_converter_dropped` in `crates/model/src/family/tests/mod.rs`. No trained file of that size was run.

**Cost.** Such a file gets a new identity, and beyond 4,096 positions it follows transformers rather than llama.cpp.
