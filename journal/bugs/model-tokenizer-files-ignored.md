# What a folder said of its tokens outside `tokenizer.json` was ignored

**Status:** fixed

**How it showed.** Of twelve small folders, nine gave other prompts than transformers 5.27. A token that only `tokenizer_config.json` or
`added_tokens.json` listed was spelt out in letters. A chat lost its first and end token if only `special_tokens_map.json` named them, and
`{{ pad_token }}` wrote nothing.

**Cause.** We read only four fields of `tokenizer_config.json`, and neither of the other two files.

**Fix.** `hugging_face_text.rs` puts the files together as transformers does. `split_special_tokens` is refused. A token that the model has
no weights for is not added.

**Test.** `a_folder_s_other_files_add_tokens_to_its_tokenizer` and `a_template_knows_each_special_token_by_its_role_in_either_file` in
`crates/model/tests/checkpoints/text.rs`. `a_tokenizer_that_is_to_spell_out_special_tokens_is_refused` in `folders.rs` beside it.

**Attacked.** Read for lost tokens and for panics. A unigram model's pieces were not found: see `model-unigram-special-token-spelt-out.md`.

**Cost.** A folder whose files differ has a new identity. Up to two more requests for a folder on the web.
