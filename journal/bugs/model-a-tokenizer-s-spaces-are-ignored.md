# `add_prefix_space` and `legacy` in `tokenizer_config.json` were ignored

**Status:** fixed

**Found by** trying other projects' bug reports.

**How it showed.** A SentencePiece folder whose settings ask for no space got one after every control token, so every chat had another prompt than in transformers 5.27.

**Cause.** We went by `tokenizer.json`. For Llama's, GPT-2's and Qwen's classes, transformers builds that step anew from the settings.

**Fix.** `checkpoint/spacing.rs` does so too, but only where the two files differ, so other models keep their identity. Where `legacy` is false, transformers 4 went by `tokenizer.json`; we follow 5, as for all else. For Mistral it still does.

**Test.** `test_a_tokenizer_adds_the_spaces_that_its_settings_ask_for` in `tests/test_prompts.py`.

**Cost.** Such a folder has a new identity. A `legacy` one keeps SentencePiece's own habit, and adds a space even before a text that begins with one, where transformers 5 does not.
