# The folder of DeepSeek-V4-Flash-0731 was refused

**Status:** fixed

**Found by** an independent test of the model families.

**How it showed.** "its setting `dspark_target_layer_ids` is `[0,1,2]`, which is not supported".

**Cause.** Four `dspark_*` settings describe its blocks for speculative decoding. An unknown setting with `layer` in its name is taken for arithmetic.

**Fix.** They are inert, as `mtp_*` are. The published folder itself has not been opened.

**Test.** `the_settings_of_deepseek_s_own_drafter_change_nothing` in `crates/model/tests/checkpoints/folders.rs`.

**Cost.** None.
