# A tokenizer's other settings were neither obeyed nor refused

**Status:** fixed

**How it showed.** Found beside M7. A GGUF file's `normalizer.nfc`, `normalizer.lowercase`, `metaspace.prepend_scheme` or `suppress_tokens`
changed nothing, and a flag of the wrong type had its default. A `tool_use` template, as Hermes has, was never used. A decoder of another
kind gave wrong text.

**Cause.** All of `tokenizer.*` counted as inert, only the default template was read, and every decoder was taken for one of two.

**Fix.** `gguf_tokenizer_keys.rs` judges each key. NFC, the prepend scheme and `eos_token_ids` are obeyed, and other options are refused
unless they are off. A `tool_use` template is used when there are tools: Hermes 3's gives transformers' prompt. A decoder that we cannot
follow is refused.

**Test.** `a_gguf_file_s_tokenizer_keys_are_obeyed` and `a_conversation_with_tools_takes_the_template_for_tools` in
`crates/model/tests/checkpoints/text.rs`. `a_tokenizer_s_setting_that_is_not_obeyed_is_refused_by_its_name` in `refusals.rs` beside it.

**Attacked.** A folder's counterparts were still ignored: [fixed too](model-tokenizer-files-ignored.md).

**Cost.** A checkpoint whose tokens or template change by this has a new identity. With the scheme `first` we follow the original tokenizer,
where llama.cpp puts a space after each control token too. One more request for a folder on the web.
