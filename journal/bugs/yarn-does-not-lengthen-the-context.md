# YaRN, added as Qwen's model cards say, did not lengthen the context

**Status:** fixed

**Found by** trying what users of other engines have reported.

**How it showed.** With a factor of 4 and an original length of 64, a prompt of 150 tokens exceeded "the model's context of 64", though the scaling was applied. YaRN with no original length was refused.

**Cause.** The context was only ever `max_position_embeddings`, which those cards leave as it is.

**Fix.** It is the larger of that and the original length times the factor. YaRN's original length defaults to `max_position_embeddings`, as in transformers.
A linear factor counts only if an original length is given, since Gemma 3 has it in `max_position_embeddings` already. Llama 3's never counts: Llama 3.2's would give twice its published context.

**Test.** `a_stretch_of_a_known_length_lengthens_the_context` in `crates/model/src/family/tests/mod.rs`.

**Cost.** The context is in the manifest, so such a checkpoint becomes another model, and its swarm must be founded anew.
