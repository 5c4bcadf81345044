# M10. A folder with both `model.safetensors` and an index ran the shards

**Status:** fixed

**How it showed.** Where new weights had been copied over sharded ones, the old ones ran with no warning. transformers runs the single file.

**Cause.** The index was looked for first.

**Fix.** `model.safetensors` goes first, unless the index names it as one of its shards. A tensor that is in two files, or twice in a GGUF
file, is refused, and so is a GGUF key with two values: the later one used to win.

**Test.** `a_single_file_goes_before_the_shards_of_an_earlier_upload` in `crates/model/tests/checkpoints/folders.rs`.
`a_gguf_file_with_two_of_one_name_is_refused` in `refusals.rs` beside it.

**Attacked.** An adapter beside the weights is another case of two uploads in one folder: [fixed too](model-adapter-ignored.md).

**Cost.** One more request for a sharded folder on the web. A folder that had both has a new identity.
