# M11. BPE dropout in a `tokenizer.json` made prompts random

**Status:** fixed

**How it showed.** Twenty equal greedy requests gave ten digests.

**Cause.** Truncation and padding were cleared as leftovers from training, but `model.dropout` was not.

**Fix.** `tokenizer::parse` removes it. No other setting of a `tokenizer.json` draws random numbers.

**Test.** `the_dropout_of_a_tokenizer_s_training_is_not_used` in `crates/model/tests/checkpoints/text.rs`.

**Attacked.** Nothing else in a tokenizer draws numbers. But [settings for picking tokens](model-generation-settings-ignored.md) were ignored.

**Cost.** None.
