# M1. A chat with a GGUF file lost its first token if the template left that to the tokenizer

**Status:** fixed

**How it showed.** With Gemma 3 and a template without `{{ bos_token }}`, as fine-tunes often have, the answer was gibberish.

**Cause.** Every template was trusted to write the first token. That is transformers' rule. llama.cpp adds the token if `add_bos_token` says
so, and drops a copy that the template wrote.

**Fix.** A GGUF file's text settings name the token, and `Text::encode_chat` puts it first unless it is there. Folders are as they were.

**Test.** `a_gguf_file_s_chat_has_its_first_token_once_whoever_writes_it` and `a_folder_s_chat_has_only_what_its_template_writes` in
`crates/model/tests/checkpoints/text.rs`.

**Attacked.** A folder's template got an empty first token if only `special_tokens_map.json` named it:
[fixed too](model-tokenizer-files-ignored.md). Nothing was found in the GGUF path.

**Cost.** A GGUF file that adds a first token has a new identity. Text settings that an earlier build stored are still read.
