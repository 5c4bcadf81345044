# A step whose memory has gone cold

**Decision.** KV pages and small matrices lie in huge pages (`kernels/src/pool.rs`), and a batch lists what it will read, so that each
kernel fetches ahead for the next (`kernels/src/read_ahead.rs`). No bit of any result changes. The model takes **about a quarter less CPU** in a
scaled-down main job, which is 7 to 9% of all. A real model's attention over a cold cache takes about a third less. A process
holds 1 to 2 MB more. **It was not measured at full size.**

All figures are from four virtual cores of a Xeon (Emerald Rapids) that was overloaded with other work. The same binary varied by a third between runs,
so only builds that ran side by side are compared, and differences under 4% mean nothing.

## The problem

The main job as 700 processes is [bound by CPU](cpu.md). In a twelfth of it, `perf` gave the model 38% of the swarm's CPU: attention 19, matrices 10,
the first fetches of a cache 2, appending to it 2, RoPE 1, and the worker 0.6. At dc66259 the model had 39%, in the same parts. The families,
the device seam, the checks for NaN and the interruptions came since, and their functions take under 1% together.

A block reads 47 KB of weights and, for each row, about 9 pages of 4 KB, all from memory. A loop in C with attention's loads and
multiply-adds showed what a page costs:

| ns a page | scattered, in small pages | scattered, in huge pages |
| --- | --- | --- |
| no prefetch | 1,198 | 619 |
| two pages ahead into the first-level cache, as the kernel did | 1,076 | 582 |
| three ahead into the second-level cache | 854 | 457 |
| the same, spread evenly over the softmax too | 832 | 446 |
| the same, 32 ahead | 924 | 516 |

The arithmetic alone takes 110. **Half of a cold page's time went to translating its address.**

## Options

240 processes each held 8 blocks and 8 sessions of 120 to 1,000 positions, and woke every 35 ms for a batch of one to three lanes. That is CPU time a
batch, against the old code in the same run:

| | change |
| --- | --- |
| one list of a batch's reads, fetched into the second-level cache | -2 to -3% |
| and the blocks' and caches' own records asked for at the start | -5 to -10% |
| that, and KV pages in huge pages | -18% |
| that, and the matrices in huge pages | -23% |
| **as built: also no reference count between a cache and its pages** | **-18 to -22%** in eight runs and -9% in one; 7% less than the row above beside it |
| **and then: RoPE's sines kept from block to block, a tile for two rows, and no atomic exchange to append** | **a further -3 to -4%**, which the results below lack |
| the list, fetched into the first-level cache | -1 to -3% |
| the list, only every second or fourth line, leaving the rest to the CPU | +10 to +12% |
| the list, all fetched before the batch begins | +26% |
| the list, with half of the fetches moved into the softmax | no better than without |
| pages and matrices side by side, but in small pages | no better than the heap |
| the whole heap in huge pages | no better than pages and matrices alone |
| running AVX-512 just before the batch, in case its units sleep | no difference |
| AVX2 in place of AVX-512 | +22% over the list with AVX-512 |

## Result

Two swarms ran at once on the same four cores, one of each build: the main job with 48 blocks, 30 peers, 64 sessions and round trips of 20 ms.
The old build was 231ee07.

| seed | the model's samples in `perf`, with the zeroing of huge pages | all others | CPU a token, ms | peak memory, MB |
| --- | --- | --- | --- | --- |
| 4 | 14,083 → 10,721 | 21,959 → 21,185 | 2.40 → 2.19 | 778 → 833 |
| 5 | 16,784 → 13,058 | 27,504 → 27,783 | 3.22 → 3.00 | 774 → 806 |

Two runs of a twelfth, one after the other on cores that other work saturated, showed less: 6.47 → 6.38 ms, with the model's share going from 30% to 28%. Both refused sessions.

Attention alone in real models' shapes, with 16 bits and four query heads, in ns a page of 64 positions. *Cold* is 4,096 positions among some 300 MB of caches,
and *warm* is the same 1,024 again and again. No whole real model was timed.

| | cold | warm | cold, AVX2 | warm, AVX2 |
| --- | --- | --- | --- | --- |
| keys and values of 128 | 6,921 → 4,378 | 1,473 → 1,495 | 6,321 → 4,633 | 2,475 → 2,355 |
| a latent of 576 | 18,820 → 10,515 | 6,544 → 6,363 | 23,610 → 17,092 | 9,959 → 9,708 |

**The price.** The seeded model's prefill, whose memory is warm, takes about 4% longer, and 10% while its memory is new. The pool gives memory back only in whole
2 MB, so one long-lived session can keep what its neighbours freed, though later sessions use that first. Where the system gives no huge pages, only the list's gain remains.

## What failed, and wrong guesses

- **That better prefetching would be most of the gain.** It was a third. Fetching a batch's bytes and doing nothing with them took 128 µs in small pages and 82 in huge ones, of a batch's 248.
- Asking the list for every strip of a page cost AVX2 up to 11% on warm caches. Attention now asks twice a page.
- Little is left in memory's layout: attention and the matrices now run within one and a half times what a bare read takes. Only fewer bytes would help much, and
  those are fixed by the model and by how many rows share a batch.
