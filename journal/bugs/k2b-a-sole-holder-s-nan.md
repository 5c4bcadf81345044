# K2b. A block's only holder can end a session with a NaN

**Status:** open (answers)

**How it showed.** The session ends with the error that the model gives no number, which is false if the peer made the NaN up.

**Cause.** With one holder, its NaN and the model's look the same. The default of a public swarm does not help: that holder has no witness.

**Tried.** No fix can tell them apart: see [K1b](k1b-a-hop-computes-wrongly.md). The session could stall until a second holder comes, as it does for a
mismatch. But a damaged model would then hang for ten minutes in every small swarm, where an error is promised, and
`a_nan_that_every_holder_gives_ends_the_session_after_the_tokens_before_it` demands it. So this is a choice between two faults, and no token is wrong
either way. The error now names the blocks that had one holder, and says that this holder may be at fault.

**Test.** `a_block_s_only_holder_cannot_end_a_session_with_a_nan_of_its_own` in `crates/protocol/tests/strangers/holdups.rs`, expected to fail.

**Cost.** None.

**Known issue.** If a block's only holder sends a NaN, the answer ends with an error that names those blocks, and cannot say whether that holder or the model
is at fault. `relay reference` shows which.
