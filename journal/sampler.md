# A sampler that a drafter can follow

## The problem

The sampler drew one number for each position, and walked the running sum of the probabilities up to it. A drafter that shares that number gains nothing from it: a small
difference in any earlier token's probability shifts the whole sum. In an earlier study, SmolLM2-135M hit 0.720 of the 1.7B's tokens at temperature 0.8 that way, and 0.719 by
guessing its likeliest token. With Gumbel noise for each seed, position and token it hit 0.755.

Top-k and top-p also sorted the whole vocabulary, which took longer than a draft. A GGUF file's recommended settings ask for both.

## What we do

**The noise** (`gumbel.rs`). The token with the greatest `ln(weight) + noise` is the one with the least `delay / weight`, where the delay is `-ln(1 - u)`. A delay is never less than
`u`, so a token whose `u / weight` is behind the leader needs no logarithm. The weights come from the kernels' `exp`, as before. The logarithm is a series of ten terms in
IEEE's basic operations, so no library can change a token.

**Top-k** (`shortlist.rs`) keeps the tokens above a rising floor, and takes exponentials only of those. **Top-p** drops the tokens that cannot matter even together, and
halves the rest by selection. The standard library's selection leaves them in an order that may change with its version, so the sums are of integers, and the race does not depend on order.

**Penalties** count tokens in an array, where they used a tree.

## Figures

`cargo bench -p relay-model --bench sampling`, with 128,256 logits. These are medians of three runs on one core of a busy AMD EPYC, so trust the ratios.

| ms a pick | before | after |
| --- | --- | --- |
| greedy | 0.13 | 0.02 |
| temperature 0.8 | 0.42 | 0.52 |
| top-k 40 | 8.4 | 0.11 |
| top-p 0.95 | 10 | 0.79 |
| top-p 0.95 at temperature 5, where most tokens stay | 12 | 3.1 |
| top-k 40 and top-p 0.95 | 11 | 0.08 |
| a penalty after 100,000 tokens | 6.8 | 1.0 |

Plain sampling is a little slower, since it hashes every token: four fifths of its time. That loop is scalar, and SIMD is the next step if it ever matters.

## What it cost

Every sampled answer changed once. Greedy answers, blocks and models' identities did not, so `ARITHMETIC_REVISION` stays, and the wire's version keeps the two samplers apart.
Two golden digests were recorded again. One test's seed no longer gave an answer that ends its thoughts, and it has the next seed.
