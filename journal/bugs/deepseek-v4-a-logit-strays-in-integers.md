# A quantised DeepSeek V4's logits stray at a few positions

**Status:** open (other)

**Found by** the test against transformers, once quantised models attended in integers.

**How it showed.** At position 255 of the fixture `deepseek-v4-fp4`, a logit differs from transformers' by between 0.04 and 0.15. All other recorded positions of quantised fixtures are within 0.04, and this one was within 0.02 with attention in floats.
About one position in 50 of that model moves ten times as far as the rest.

**Cause.** Rounding tips a near tie in the indexer. At each of the 10 positions of 521 that stray, transformers comes within 0.014 of us once it takes its seventh pool in the place of its sixth: see [the trace](../stray-logits.md).

**Tried.** No rounding avoids all ties. With 16 bits MiniMax-M3 strays alike, at fewer positions.

**Test.** `a_quantised_deepseek_v4_gives_the_logits_of_transformers_at_every_position` in `crates/model/tests/checkpoints/families.rs`, which is expected to fail.

**Cost.** None.

**Known issue.** Where two pools or experts nearly tie, rounding may choose another than transformers does. In tiny random models a few positions' logits then differ, by 0.15 in a quantised DeepSeek V4 and by up to 3 in MiniMax-M3. Peers still agree with `relay reference` in every bit.
