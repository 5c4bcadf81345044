# Over a million spaces in a row were cut into other tokens than the original's

**Status:** fixed

**How it showed.** The run and all text after it became one word, with no error.

**Cause.** For `\s+(?!\S)`, which every byte-level tokenizer has, the regex engine remembers each letter of the run, and fails at a million.
The `tokenizers` library takes that failure for the end of the matches.

**Fix.** `tokenizer::parse` rewrites that branch into one that matches the same and remembers one letter in 256, also where the pattern is
built into the step `ByteLevel`. With Llama 3's and GPT-2's vocabularies, runs of 1.1 million of eight kinds give as many tokens as the
original library, and 300 texts around the edge of 256 give the same ids.

**Test.** `a_run_of_over_a_million_spaces_leaves_its_last_to_the_next_word` in `crates/model/tests/checkpoints/text.rs`.

**Attacked.** The fault was still there with a `ByteLevel` step that adds a space, and in a pattern that begins with the branch. Both are fixed:
`a_long_run_of_spaces_is_cut_alike_after_an_added_space_and_by_any_branch_of_a_pattern`.

**Cost.** None.
