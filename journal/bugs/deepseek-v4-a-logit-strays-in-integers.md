# A quantised DeepSeek V4's logits stray at a few positions

**Status:** open (other)

**Found by** the test against transformers, once quantised models attended in integers.

**How it showed.** At position 255 of the fixture `deepseek-v4-fp4`, a logit differs from transformers' by between 0.04 and 0.15. All other recorded positions of quantised fixtures are within 0.04, and this one was within 0.02 with attention in floats.
About one position in 50 of that model moves ten times as far as the rest.

**Cause.** Not known. It begins in the block whose indexer chooses six pools, so the new rounding may tip near ties there. The chosen pools have not been compared.

**Tried.** Only measured.

**Test.** `a_quantised_deepseek_v4_gives_the_logits_of_transformers_at_every_position` in `crates/model/tests/checkpoints/families.rs`, which is expected to fail.

**Cost.** None.

**Known issue.** In a tiny quantised DeepSeek V4, a few positions' logits lie up to 0.15 from transformers', where other models keep within 0.04. Peers still agree with `relay reference` in every bit.
