# M2. Gemma 3 from a folder wrote `▁▁▁▁` for every run of spaces

**Status:** fixed

**How it showed.** All indented code came with U+2581 in place of its spaces.

**Cause.** Gemma's runs of spaces are added tokens, and we took an added token as it is spelt. The `tokenizers` library passes it through
the decoder.

**Fix.** Added tokens are decoded like the others if the decoder replaces U+2581. Byte-level ones keep their letters, and so do a GGUF
file's, as in llama.cpp. A byte-level token with a letter that stands for no byte is now its own text, and not `?`.

**Test.** `added_tokens_are_decoded_as_the_tokenizer_s_decoder_says` in `crates/model/tests/checkpoints/text.rs`.

**Attacked.** Read against each kind of decoder that is let in, and nothing was found. But added tokens that only `tokenizer_config.json`
lists were missing: [fixed too](model-tokenizer-files-ignored.md).

**Cost.** None.
