# Sparse attention gathers its positions

**Decision.** In DeepSeek-V3.2 and GLM-5 a small *indexer* scores every earlier position, and a row attends to the best 2,048. We keep the
indexer's keys as one more head of the KV cache, copy the chosen positions into a cache of their own, and run the usual attention kernel on that.
In GLM-5.2 and 5.3 [the row carries the choice](row-sizes.md) to the blocks that share it.

## The problem

Both families were refused, and they are among those that people pool machines for. A replay must give the bits of the steps that it replaces, and here
a last bit can change which positions are seen at all.

## Options

| | | |
| --- | --- | --- |
| attend to everything | right up to 2,048 positions, and another model beyond | a wrong answer, in silence |
| mask the others, as transformers does | exact, and a few lines | at 128,000 positions, 62 times the arithmetic |
| gather the chosen | exact, and the attention's work is fixed | one copy of 2.4 MB for each row |

The figures are arithmetic. Pages hold a dimension's 64 positions together, so a gather reads one cache line for each number that it takes, unless
neighbours were chosen too. That is still less than the mask reads, which passes over every page once for each four heads.

Milliseconds for one row of one block in DeepSeek-V3.2's sizes, on one core of a busy virtual AMD EPYC, as medians of five. The chosen positions were spread evenly,
which is the worst case for the gather.

| positions | scores | gather | attention | attention over all, as a mask needs |
| --- | --- | --- | --- | --- |
| 8,192 | 3.6 | 2.4 | 16 | 56 |
| 32,768 | 16 | 10 | 10 | 242 |
| 131,072 | 33 | 31 | 11 | 699 |

So gathering is 2.7 to 10 times as fast, with the scores. Latents stored position by position would make the copy nearly free, and would need an attention kernel of their own.

## Why it is exact

- A score is one chain of fused multiply-adds over dimensions, and one over heads. No batch, chunk or thread enters it.
- Ties go to the earlier position. They are common: a position that no head likes scores exactly zero.
- The chosen are gathered in order, so the attention's sums are fixed by the set. A row before position 2,048 gathers nothing.
- The keys are cut back and shared with the rest of the cache, so drafts and follow-ups needed no code.
- A score that is not finite leaves no right choice, and the row becomes NaN.

Like transformers, we leave out DeepSeek's Hadamard rotation and the FP8 of the indexer. The rotation changes no product, and our keys have 16 bits.
With trained weights a position on the edge of the choice will sometimes fall the other way than in another engine.

## GLM-5.2

Three of its blocks in four have no indexer, and use the choice of the last block that has one. Our blocks passed on one row and nothing else.

- The row could carry the choice. 2,048 indices of 20 bits are 5 kB beside a row of 12 kB, and must not be rounded, as all else in a row is.
- Four layers could be one block. Nothing new would go over the wire, but a block would be 22 GB at 4 bits, which few volunteers have.
- Each block could be given a copy of that indexer. It would need the earlier block's inputs, so this does not work.

The first was built.

## Not done

[The GPU's kernels](gpu-latent-attention.md) for these blocks have not run on a GPU. The cost model does not know that an indexer's work grows with the context.
