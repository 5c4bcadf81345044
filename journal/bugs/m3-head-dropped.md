# M3. A folder's own `lm_head.weight` was dropped in silence if its config said `tie_word_embeddings`

**Status:** fixed

**How it showed.** A fine-tune that had trained its head and kept the flag ran with the embedding in its place. Log probabilities were off
by a median of 1.5.

**Cause.** The tensor was taken for a copy of the embedding, and was neither used nor hashed.

**Fix.** The head is tied only if the folder has none of its own, as in transformers. A flag that is no boolean is refused.

**Test.** `a_folder_s_own_head_is_used_although_its_settings_tie_it` in `crates/model/tests/checkpoints/folders.rs`.

**Attacked.** Other trained weights were still dropped in silence, those of an adapter in the folder: [fixed too](model-adapter-ignored.md).

**Cost.** Such a folder has a new identity. If its head is only a copy, a node that holds both the first and the last block has the matrix
twice.
