# A unigram tokenizer's special token was spelt out if only its settings named it

**Status:** fixed

**How it showed.** Found by reading. An `eos_token` that is one of the pieces, and is not among the `added_tokens`, was cut up like other text.

**Cause.** A piece's id was looked up by name, but a unigram model has a list. So the token got a new id, and was dropped for having no weights.

**Fix.** The list is searched too.

**Test.** `a_special_token_that_is_a_piece_of_a_full_unigram_vocabulary_is_cut_out` in `crates/model/tests/checkpoints/text.rs`.

**Attacked.** Only by reading, for lists that are malformed. Nothing was found.

**Cost.** Such a folder has a new identity.
