# M8. Older GGUF files of Kimi K2 were let in by their shape, and ran with the wrong RoPE

**Status:** fixed

**How it showed.** Their log probabilities lay a median of 0.34 from transformers', where rounding moves them by 0.005.

**Cause.** The converter of that time wrote neither the groups nor `yarn_beta_fast`. We restored only the groups, and took 32 where Kimi has
1.

**Fix.** A GGUF file in Kimi K2's shape that lacks the key gets 1, whether or not it has the keys for groups.

**Test.** `an_older_file_of_kimi_k2_gets_its_published_ramp` in `crates/model/src/family/tests/mod.rs`.

**Attacked.** Read for files with and without each of the keys, and for folders. Nothing was found.

**Cost.** Such a file has a new identity and new digests.
