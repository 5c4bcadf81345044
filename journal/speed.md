# Speed at the size of real models, beside llama.cpp

**Decision.** Weights stay packed in huge pages, and are unpacked a tile at a time for a batch, or multiplied as bytes for a single
row. Threads stay awake through a step. The output head is read once for a batch, and a chain is a ring only if that saves more than
a second head costs. The aim was 0.95 times `llama-server` on the same cores. **On four cores with AVX-512, every load exceeds it.**
[A machine whose memory is the limit](#where-memory-is-the-limit) has not been measured again.

| tokens/s: median (range) of three turns | | ours | llama-server | ratio |
| --- | --- | --- | --- | --- |
| Llama 3.1 8B | 1 stream | 8.6 (8.0 to 8.8) | 4.6 (4.4 to 4.9) | 1.9 |
| | 8 streams | 24.7 (23.0 to 26.6) | 11.4 (11.4 to 13.2) | 2.2 |
| | 32 streams | 33.6 (31.4 to 33.7) | 19.4 (19.0 to 22.2) | 1.7 |
| | prefill of 512 | 58.8 (57.2 to 59.6) | 31.4 (27.5 to 36.5) | 1.9 |
| | prefill of 2,048 | 51.1 (49.3 to 57.3) | 33.1 (27.9 to 34.0) | 1.5 |
| | decode after that | 8.8 (6.1 to 9.3) | 3.6 (3.4 to 3.7) | 2.4 |
| | 16 streams on four nodes, against its RPC back end | 11.0 (10.6 to 12.2) | 3.9 (3.7 to 3.9) | 2.8 |
| 8 blocks of Llama 3.3 70B | 1 stream | 7.2 (6.0 to 10.3) | 4.2 (4.0 to 4.5) | 1.7 |
| | 8 streams | 22.5 (20.8 to 23.2) | 12.2 (11.3 to 12.3) | 1.9 |
| | 32 streams | 32.1 (30.7 to 33.1) | 24.2 (19.4 to 24.6) | 1.3 |
| | prefill of 512 | 61.3 (54.4 to 63.4) | 39.7 (33.6 to 40.3) | 1.5 |
| 16 blocks of Qwen3-30B-A3B, a mixture of experts | 1 stream | 34.0 (30.7 to 39.9) | 22.6 (22.1 to 23.7) | 1.5 |
| | 8 streams | 64.4 (63.0 to 68.3) | 39.0 (36.6 to 40.6) | 1.7 |
| | 32 streams | 73.3 (67.5 to 74.8) | 51.7 (47.9 to 57.5) | 1.4 |
| | prefill of 512 | 159 (157 to 185) | 102 (83 to 103) | 1.6 |

Measured at 0f73665, and the mixture of experts at 005a6f1, each before it was rebased on other changes to the control plane.
The weights are random, in those models' shapes and in `Q4_K_M`.
One `relay serve` and one `relay gateway`, or `llama-server` (from the source in llama-cpp-python 0.3.38, built for this CPU), had the same four cores of a virtual
Intel Xeon (Emerald Rapids, AVX-512, no AMX), and got the same streamed `/v1/completions` requests in turn. **The machine was shared:** other
work kept its other 28 cores busy, and the four could read between 32 and 61 GB/s from one turn to the next.

Streams had prompts of 4 tokens and asked for 16 to 64 more, and their rates include the time to the first token. The four nodes had
one core each, and 16 + 32 tokens a stream. The RPC back end runs its nodes one after another, where ours work at the same time.

A peer holds the 8B's 4.92 GB in 5.1 to 5.2 GB, and the 70B's 5.56 GB in 5.7 GB. The gateway holds the head again, in 0.5 and 0.9 GB,
and twice that while it loads. We start more slowly, since the file is hashed and repacked: 9 to 13 s for the 8B and 21 to 25 s for the
mixture of experts, against 6 s.

## That table flatters us

Against a llama.cpp that was better built, and tried also with `--no-repack`, `-fa on` and huge pages, the same 8B later gave:

| ours / `llama-server`'s | 1 stream | 8 streams | prefill |
| --- | --- | --- | --- |
| range | 0.9 to 1.4 | 1.3 to 2 | 1.2 to 1.7, and 0.7 to 1.0 against `--no-repack` |

## Where memory is the limit

Four cores cannot use up this machine's memory bandwidth, so the table rewards whoever gets more out of each core. With more cores,
both programs wait for the same memory, and the ratio for a single stream should fall towards 1. The last such measurement is of bffaf8a, on
12 idle cores of a Zen 3 with AVX2, before the last three steps below. A single stream missed the aim there:

| times llama-server | 1 stream | 8 streams | 32 streams | prefill of 512 | four nodes (one turn) |
| --- | --- | --- | --- | --- | --- |
| 8B | **0.85** | 1.54 | 1.27 | 1.20 | 2.1 |
| 8 blocks of a 70B | **0.75** | 1.39 | 1.12 | 1.19 | |

The cause was the ring. The last peer samples a token so as to start the next step at once, and the client samples it again to check it.
Where they share their cores, the head (430 MB of the 8B, 860 MB of the 70B) is read twice, by two sets of threads that hold each
other up. With the ring turned off by a patch at 858cbf7, a token of the 8B took 59 and 66 ms; with the ring, 84 and 87; and
`llama-server` took 62 to 74 in other runs on such machines.

The client now weighs a second head against the trip that a ring saves (`client/pipeline/ring.rs`), and needs no rule about which
machine a peer is on. Sessions that share a single peer stay rings, since a step that goes by way of the client misses the next batch.

## What was done

| step | 8B, one stream, ms a token | machine |
| --- | --- | --- |
| packed weights; the head once a batch (5c6a80c) | 129 to 143 | Zen 3, 12 cores |
| threads stand by during a step, and take ever shorter runs of slabs (10ff81a) | 110 to 115 | |
| a single row is multiplied as bytes (dea330b) | 109 to 129 | |
| threads are roused again at each block; attention is shared out likewise (858cbf7) | 74 to 97 | |
| the same arithmetic (4600bb0) | 172 to 198 | Xeon, 4 cores |
| AVX-512 is recognised; huge pages and prefetching; no needless ring (07dcf3f) | 104 to 113 | |

Each Zen 3 row is from a fresh machine, whose memory gave between 58 and 84 GB/s from one minute to the next. One run, in which
the host withheld CPU time and both programs took about 140 ms, is left out. The Xeon's two rows were run in turn, and give the
same digest. Prefill of 512 went from 24 to 29 tokens/s to 53 to 61.

- **A batch** unpacks 256 inputs of 32 outputs into 16 KB of 16-bit integers, and multiplies up to eight rows at a time by
  them. One loop serves every format.
- **A single row** cuts each input into two bytes instead, which gives the same integer sums in fewer instructions. On 12
  threads that kernel alone reads weights at 63 to 68 GB/s, which is what the memory gives.
- **Threads.** Rayon's threads sleep after some tens of idle microseconds, and a step has 160 or more parallel sections. Experts and
  latent attention's heads are shared out in the same way.
- **The head** is a tenth of the 8B. It was read once for each session, on the peer and again on the client.
- **AVX-512.** Our SIMD library takes it only with every feature of an Ice Lake, and this virtual machine lacks one that only an
  operating system may use. So we ran AVX2 beside llama.cpp's AVX-512, and prefill was behind.
- **Huge pages.** A block's weights share one mapping, since one expert fills only part of a huge page.

`cargo bench -p relay-kernels` times every format on one core. On a heavily loaded Zen 5, Q4_K read 21 GB/s for one row and
multiplied 110 to 150 billion weights a second for 128 rows with AVX-512; and 10 to 13 GB/s and 40 to 60 billion with AVX2.

## Wrong guesses, and what failed

- The kernel for a single row was blamed for the slow single stream, and its rewrite gained nothing that could be seen at
  first. Threads stood by only until their first idle millisecond, and the client's sampling caused one in every step.
- Standing by for 20 ms instead of 1 gave 71 to 93 ms a token, against 74 to 97: no difference.
- Huge pages and prefetching were first tried where memory was the limit, showed nothing beyond the noise, and were left out.
- Prefill looked slower after the control plane was rewritten, in single runs on a loaded machine. That is not seen now, and
  the scheduler needed no change for it.
- The first three turns of the 70B, at 005a6f1, refused 3, 1 and 0 of the 32 streams as busy, and gave 24 to 25 tokens/s against 19 to 20. The
  planner charged a waiting replica its peer's fresh quote, and a new replica on the same peer only that peer's stale load. So sessions
  swapped one for the other again and again, and the peer counted 103 sessions where there were fewer than 32. Nothing was refused after that fix.
- Unrolling the batch's loop for AVX2 made the compiler stop using AVX-512's fused dot product. It stays rolled.

## Beside the release 950f130b

Release builds ran in turn on 32 virtual cores of an AMD EPYC with AVX2, three times each. These are all the runs. The model was the `8b` of `scripts/random-checkpoint.py`, saved to a file: Llama 3.1 8B's shape in `Q4_K_M`, with random weights.
`llama-server` was built for this CPU from the source in llama-cpp-python 0.3.38, had its default flags, and ran straight after each of ours. conda-forge's uses only SSE3, so it was left out. No trained model of this size was at hand.

```sh
taskset -c 0-3 scripts/measure-cpu.py --model 8b.gguf --llama-server PATH --tokens 24 --seed 14500    # and 14521, 14542
```

| tokens a second | one stream | eight streams | prefill of 512 | the four cores read, GB/s |
| --- | --- | --- | --- | --- |
| 950f130b | 10.3, 9.4, 8.6 | 18.1, 18.9, 18.9 | 31.3, 32.2, 33.0 | 35, 55, 34 |
| `llama-server`, after it | 8.5, 8.7, 8.3 | 12.5, 12.5, 11.7 | 25.2, 23.8, 24.4 | |
| 2ab4da6b | 9.8, **7.2**, **6.3** | 18.2, 18.4, 15.6 | 30.9, 32.5, 28.8 | 45, 62, 34 |
| `llama-server`, after it | 6.5, 8.0, 7.1 | 8.9, 10.1, 10.3 | 16.1, 17.8, 23.7 | |

A token reads 4.6 GB, so the roofline of one stream is 7 to 13 tokens a second. The bandwidth is that of a loop that sums 2 GB, just before each run.

**2ab4da6b's single stream was slower than the release's on every seed**, and slower than `llama-server`'s on two. The same `llama-server` was slower in its turns too, by 8% to 24%, and the host took 33 s and 64 s of CPU from two of them,
against under 3 s from the rest. So these runs, of three seconds each, neither show a regression nor rule one out.

To settle that, 950f130b and c47a6c3f ran at the same time on four cores each of a busy Xeon, and changed cores for each of four runs, with `--tokens 48` and seeds 1 to 4. **They show no regression.**

| tokens a second | one stream | eight streams | prefill of 512 |
| --- | --- | --- | --- |
| 950f130b | 9.1, 8.8, 8.9, 8.9 | 29.1, 28.4, 29.5, 29.7 | 56.3, 56.4, 48.1, 61.0 |
| c47a6c3f | 9.9, 8.6, 8.8, 10.1 | 33.0, 28.4, 30.7, 31.9 | 49.7, 61.4, 54.8, 66.3 |

The turns on the EPYC also ran `cargo bench -p relay --bench loopback` on one core: twelve peers of `seeded:96`. Each figure is the median of five sessions.

| | ms a token | ms of CPU a token | an idle peer, MB | `relay reference --threads 1`, ms a token with its start |
| --- | --- | --- | --- | --- |
| 950f130b | 1.40, 1.41, 1.52 | 1.34, 1.34, 1.44 | 39 | 0.55, 0.55, 0.68 |
| 2ab4da6b | 2.36, 1.82, 1.53 | 2.30, 1.74, 1.50 | 40 | 0.75, 0.75, 0.63 |

The reference slowed in the same turns, so here too the machine and the build cannot be told apart. The part that kills a peer gave no figure: in all six runs it was still going after the 60 s that it was allowed. Why was not traced.

A kill was then timed otherwise, once in each of three turns on all 32 cores. `relay generate --no-verify --draft none` asked the twelve peers of `relay up` for 500 tokens, and its fourth hop was killed after 250.
The longest pause from then on was 15, 19 and 14 ms for c47a6c3f, and 17, 13 and 23 for 950f130b. Every digest was the reference's.
