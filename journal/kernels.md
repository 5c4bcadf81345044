# Kernels: the same bits everywhere, cheaply

**Problem.** Replays, races and the checker all need a block to be a pure function of its inputs, to the
bit. Ready engines are not: in the prototypes, candle's matmul differed in 93% of outputs between one row
and a batch, and llama.cpp flipped 10 to 13 of 300 tokens. The block must also be cheap, because the main
scenario asks one machine for about 650,000 steps a second, each on a cache that has gone cold.

## Choices

- **A vector's lanes are outputs, not parts of a sum.** Each output of a matmul is one chain of fused
  multiply-adds, which equals the scalar loop. Tiling may then follow the batch and the CPU.
- **Attention reads the cache once**, in pages of 64 positions, with a running softmax in each of 16 lanes.
  The order of every sum follows from absolute positions. Pages also make memory follow the length:
  4 KB each in the seeded model, never moved, at most one partly empty.
- **The cache stays `f32`.** Half floats would halve the memory traffic, which is most of a cold step, but
  would round away small faults that the digest exists to catch. Checkpoints [now have 16 bits](arithmetic.md).
- **No platform maths.** `exp` is our own polynomial; RoPE uses the `libm` crate. A block's NaNs are all
  made one NaN, so even a hostile input gives the same bits on each instruction set.
- **The checker need not decode.** `Reference::rerun` passes the claimed tokens through each block together,
  and decodes only if they turn out wrong. Its working set is one block's cache instead of 96.

## Measured

`cargo bench -p relay-model`: µs for one position in one block of `seeded`, on one core of a virtual
AMD EPYC (Zen 5, AVX-512). Steps are at a context of about 750; `run` and `rerun` are a whole session of
1,000 positions. The machine was shared, and the same binary varied by up to half between runs, so small
differences mean nothing. The first four rows are single runs.

| attention | cold, batch of 1 | cold, batch of 4 | `run` | `rerun` |
| --- | --- | --- | --- | --- |
| one head at a time; the next page prefetched in one burst | 9.1 | 6.5 | 2.2 | 1.6 |
| all heads through each stage in turn; no prefetch from memory | 12.3 | 8.5 | 3.1 | 1.4 |
| the same; two pages ahead, in two bursts | 9.4 | 6.7 | 2.4 | 1.4 |
| **the same; two pages ahead, a few lines at a time** | 7.5 | 5.1 | 2.1 | 1.4 |
| that again, four runs on a busy machine | 7.7 to 9.5 | 5.8 to 6.7 | 2.0 to 2.5 | 1.3 to 1.5 |
| that again, eight processes at once on a busy machine | 8.8 to 13.1 | 5.1 to 9.1 | 2.4 to 4.1 | 1.4 to 1.6 |

A cold step is bound by memory: it reads 48 KB of cache and, once a batch, 47 KB of weights, and a plain
loop on that core read scattered pages at 8 GB/s, or 17 GB/s with prefetching. [Huge pages and a list of reads](cold-steps.md) later saved a quarter. `hashed` costs 4 ns.

Logits are within 2.6e-5 of Hugging Face transformers', after 96 blocks and at contexts up to 1,000, and 200
greedy tokens agree (`scripts/check-transformers.py`). Scalar, SSE2, SSE4.2, AVX2 and AVX-512 give the same
digests. So does NEON, under emulation.

## Wrong guesses

- Counting operations promised 1 µs for a warm step; it takes 2.1. The first version spent its time waiting
  on each head's chain of maximum and exponential, which is why heads now go through the stages together.
- Prefetching weights inside the matmul made no difference that four alternating runs could show, and went. It [came back](cold-steps.md) as one kernel fetching for the next.
