# Steering the last block of Qwen4 or DeepSeek V4 acted in another place

**Status:** fixed

**Found by** an independent test of the model families.

**How it showed.** The logits were 2.68 from a forward hook's with Qwen4, and 0.09 with DeepSeek V4. On the other blocks they were within 0.001.

**Cause.** The last block merges its streams before an intervention sees the row. Qwen4's merge is also its only final norm, so the vector came after that.

**Fix.** That block is refused by name, also for Inkling 2, whose last block merges its sums. To apply the vector before the merge was weighed. A block would have to take a session's interventions, on every device, or the merge would have to move to the head, which changes these models' identity and makes the last rows four times as wide.

**Test.** `the_block_that_merges_a_model_s_streams_takes_no_intervention` in `crates/model/tests/checkpoints/rows.rs`.

**Cost.** These models cannot be steered at their last block.
