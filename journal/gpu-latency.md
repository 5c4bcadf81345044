# GPU kernels that do not wait for memory

**Decided:** CUDA's kernels for routers, long contexts and quantised products fetch ahead, and experts share a read of their weights among up to 32 rows.
No bit changes. [docs/GPU.md](../docs/GPU.md#speed) has today's times.

All figures are µs on one H200 (driver 580), with random weights, from `real_shapes` in `crates/gpu/src/tests/real.rs`. A kernel is timed between
events, which add about 2.5 µs. Unless a section says otherwise, they are single runs of 079be303 and of **a prototype** of this change.

## The problem

The kernels had been tuned on Llama alone. A block of Qwen3-235B took 271 for one row, where its weights can be read in 31. Where the time went:

| | products | router's product | attention | other kernels | the host's gaps |
| --- | --- | --- | --- | --- | --- |
| Llama 70B, 1 row | 291 | | 22 | 38 | 5 |
| Qwen3-235B, 1 row | 106 | **110** | 25 | 60 | 3 |
| Qwen3-235B, 4 rows | 216 | **211** | 25 | 64 | 19 |
| DeepSeek-V3, 1 row | 264 | **189** | 43 | 107 | 2 |
| Qwen3-30B, 1 row after 32,000 | 51 | 57 | **329** | 56 | 4 |

A router's output and an attended value are each one chain of `fmaf` in the CPU's order. There are too few chains to hide a read behind, so each waited for memory at every turn.

## What each change gains by itself

Each replaces one kernel, so the gain is that kernel's time.

| change | what it does | before → after |
| --- | --- | --- |
| `f32_few` | two warps fetch a router's weights four stages ahead with `cp.async`, and two multiply | Qwen3-235B: 110 → 17; for 4 rows, 211 → 17 |
| `values_ahead` | fetches 16 pages ahead | after 32,000 positions: 327 → 49 (8B), 332 → 60 (70B); DeepSeek only 480 → 442 |
| `streamed` | warps that share a sum meet when their terms fill shared memory, and not after each superblock | the 70B's `ffn_down`: 95 → 43, which is 3.1 TB/s |
| `staged` | a block's warps share its rows in shared memory | the 70B's products for 512 rows: 5,790 → 4,530 |
| granules of 16 and 32 | an expert's weights were read again for every 8 rows. It needs `staged` | Qwen3-235B's products for 512 rows: 2,984 → 1,718 |

## What failed

- **`streamed` for every product of up to eight rows.** With few superblocks, some of its four warps have nothing to do, and with many outputs the GPU is full without them.
  DeepSeek's `attn_k_b` went from 15 to 37, Qwen3-235B's Q6_K experts at 32 sessions from 84 to 122, and gpt-oss's from 756 to 847. Sums of 16 superblocks or more gained, or stayed level, however many there were.
  So the older kernel stays, as `shallow`, for under 16 superblocks and at least 320 tiles for each. That line is drawn between the prototype's cases.
- **More tilings for prompts.** Most of ten lay within 15% of each other. On an H200, `mma.sync` and integer arithmetic do not overlap: two products take 12.1 cycles, their four `mad` 8.4, and both 19.6.
  That puts the floor near 230 cycles for a tile's superblock, and we take 300. So [the guess](gpu.md#on-a-real-gpu) that the second-level cache is the limit was wrong. `wgmma` would go further, but RTX cards lack it.
- **CUDA graphs** save about 1.2 µs a launch: 5% of a 70B's step, and 16% of Qwen3-30B's. They are not built.

## What the prototype's checks missed

| gap | now |
| --- | --- |
| The emulator did `cp.async` at once, so a missing wait went unseen | A copy spoils the bytes that it will change until its thread waits. That also shows a stage that is refilled while it is still read |
| The known answers forced a tiling, but experts chose their own granule | The granule follows a forced tiling |
| Their small F32 matrices all took `f32_few`, so `f32_1` and `f32_8` went unchecked | Only one of the tilings takes `f32_few` |
| They gave the tiles of 32 rows only 3 and 7 | 19 |

A test records what the known answers launch, and fails if a kernel for products or values is left out. A wait that was loosened in `staged`, `f32_few` or `values_ahead` failed the known answers each time.
In the emulator the known answers now take about 30% longer.

`ptxas` 12.1 assembles every module for an RTX 30 (`sm_86`), with at most 46,080 bytes of shared memory and 32 bytes of spills. No such card has run them.

## Open

- The tilings are tuned on an H200 alone. An RTX card has less bandwidth for each multiprocessor, so `streamed` may gain little there. Latency is no shorter there, so the first two gains should carry over.
- Long prompts were still bound by attention, until [that went to integers](integer-attention.md).
- Vulkan has none of these kernels.

## On the card

The kernels as they landed (c3f05599) later ran on an H200 too: the crate's tests, 64 small checkpoints and all seven real shapes gave the CPU's bits. A row took 108 (8B), 272 (70B), 96 (Qwen3-30B),
145 (Qwen3-235B), 145 (gpt-oss) and 314 (DeepSeek-V3). With `shallow`, 32 sessions took 253, 644, 743 and 1,077 in the last four, where the prototype took 305, 722, 1,019 and 1,161.
