# K3. An unknown setting was judged by its words, which let some through that change the model

**Status:** fixed

**How it showed.** A field that changes the model passed with a warning if its name had none of our words, as `use_parallel_block` or
`transformers_weights`. `output_multiplier` passed without one. And `pruned_heads: {}`, which some versions of transformers write into every
file, was refused.

**Cause.** The words were the only evidence.

**Fix.** Words no longer let anything in. A field is a note only if the code that its file is for is known to ignore it: the file has no
`auto_map`, was written by no later transformers than 5.27, and the field is none of those that we found that version to read for our
families. llama.cpp reads no GGUF key for them outside the namespaces that we judge. transformers' boilerplate is listed as inert.

**Test.** `a_field_is_a_note_only_if_no_code_that_the_file_is_for_can_heed_it` in `crates/model/src/family/tests/mod.rs`.

**Attacked.** The fields that transformers 5.27 reads for our families were listed again from its source. Those for
[picking tokens](model-generation-settings-ignored.md) still passed as notes. The twelve published settings that we have all pass. The error in
the other direction, a note that is refused, [was fixed later](k3-notes-with-arithmetic-words.md).

**Cost.** A file with code of its own, or from a later transformers, is refused by the name of any unlisted field. So is, as before, a real
note with a word such as `rope` in its name: nothing in a file tells it from a setting for another engine, and a refusal is never a wrong
answer.
