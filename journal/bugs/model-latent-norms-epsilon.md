# DeepSeek's two latent norms took `rms_norm_eps`

**Status:** fixed

**How it showed.** With another epsilon than 1e-6, logits differed from transformers'.

**Cause.** In DeepSeek's own code and in transformers these two norms always have 1e-6.

**Fix.** They have it here too. llama.cpp uses the file's epsilon, but a GGUF file is to compute the model that it was made from.

**Test.** `deepseek_s_latent_norms_keep_their_own_epsilon` in `crates/model/tests/checkpoints/families.rs`.

**Cost.** New digests for such a model, under revision 3 of the arithmetic. DeepSeek-V3 and Kimi K2 have 1e-6, and keep theirs.
