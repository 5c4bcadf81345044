# Speed at the size of real models, beside llama.cpp

**Decision.** Weights stay packed, and are unpacked a tile at a time for a batch, or multiplied as bytes for a single row.
Threads stay awake through a step, and the head is read once for a batch. The aim was 0.95 times `llama-server` on the same
cores. Prefill and batches exceed it. **A single stream misses it.**

| tokens/s: median (range) of three turns | 8B: ours | llama-server | ratio | 8 blocks of a 70B: ours | llama-server | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| 1 stream | 11.8 (10.3 to 13.1) | 13.8 (13.3 to 14.8) | **0.85** | 12.7 (12.6 to 13.2) | 17.0 (15.9 to 17.5) | **0.75** |
| 8 streams | 36.5 (32.8 to 38.3) | 23.7 (22.6 to 26.6) | 1.54 | 38.5 (35.4 to 39.1) | 27.7 (26.8 to 28.9) | 1.39 |
| 32 streams | 44.1 (40.0 to 44.1) | 34.8 (33.3 to 35.0) | 1.27 | 44.4 (43.8 to 47.5) | 39.5 (38.2 to 41.6) | 1.12 |
| prefill of 512 | 61.2 (57.2 to 68.9) | 50.8 (42.4 to 52.4) | 1.20 | 81.2 (72.0 to 85.1) | 68.2 (60.1 to 68.4) | 1.19 |

Measured at bffaf8a, which is before the client and the serving side were rewritten. Random weights in the shapes and formats
of Llama 3.1 8B and Llama 3.3 70B `Q4_K_M`. One `relay serve` and one `relay gateway`, or `llama-server`, had the same 12
cores of an otherwise idle virtual AMD EPYC (Zen 3, AVX2), and got the same streamed `/v1/completions` requests in turn.
Prompts had 4 tokens; one stream asked for 32 more, and several for 16 each. The rates include the time to the first token.

As four nodes of three cores, with 16 streams of 16 + 32 tokens of the 8B, we gave 18.0 tokens/s and llama.cpp's RPC back end
8.5: 2.1 times, in a single turn. `relay reference` holds the 8B's 4.9 GB in 5.1 GB, where it took 1.45 times the file.

## Why a single stream misses

The last peer samples a token so as to start the next step at once, and the client samples it again to check it. Here they
share their cores, so the head (430 MB of the 8B, 860 MB of the 70B) is read twice, by two sets of threads that hold each
other up. With the ring turned off by a patch at 858cbf7, a token of the 8B took 59 and 66 ms; with the ring, 84 and 87; and
`llama-server` took 62 to 74 in other runs on such machines. A client on another machine does not compete in that way. Not
using the ring when the last peer is on the client's machine should close the gap, and has not been built.

## What was done

| step | 8B, one stream, ms a token | commit |
| --- | --- | --- |
| packed weights; the head once a batch | 129 to 143 | 5c6a80c |
| threads stand by during a step, and take ever shorter runs of slabs | 110 to 115 | 10ff81a |
| a single row is multiplied as bytes | 109 to 129 | dea330b |
| threads are roused again at each block; attention is shared out likewise | 74 to 97 | 858cbf7 |

Each row is from a fresh machine, whose memory gave between 58 and 84 GB/s from one minute to the next. One run, in which
the host withheld CPU time and both programs took about 140 ms, is left out.

- **A batch** unpacks 256 inputs of 32 outputs into 16 KB of 16-bit integers, and multiplies up to eight rows at a time by
  them. One loop serves every format.
- **A single row** cuts each input into two bytes instead, which gives the same integer sums in fewer instructions. On 12
  threads that kernel alone reads weights at 63 to 68 GB/s, which is what the memory gives.
- **Threads.** Rayon's threads sleep after some tens of idle microseconds, and a step has 160 or more parallel sections.
- **The head** is a tenth of the 8B. It was read once for each session, on the peer and again on the client.

`cargo bench -p relay-kernels` times every format on one core. On a heavily loaded Zen 5, Q4_K read 21 GB/s for one row and
multiplied 110 to 150 billion weights a second for 128 rows with AVX-512; and 10 to 13 GB/s and 40 to 60 billion with AVX2.
The whole comparison was not repeated on an idle machine with AVX-512, nor with long contexts or mixtures of experts.
After the rewrite, at ff429be, three blocks of the 8B were tried on eight cores of that loaded machine. Single runs put decode
level with `llama-server` at 1, 8 and 32 streams. Prefill of 512 was behind: 450 to 790 tokens/s through the gateway, against
820 to 860, and 890 to 1,130 for `relay reference`. So the table needs measuring again.

## Wrong guesses, and what failed

- The kernel for a single row was blamed for the slow single stream, and its rewrite gained nothing that could be seen at
  first. Threads stood by only until their first idle millisecond, and the client's sampling caused one in every step.
- Standing by for 20 ms instead of 1 gave 71 to 93 ms a token, against 74 to 97: no difference.
- Huge pages gave 99 to 104 ms against 110 to 115 in one run, and nothing in the next. They stay off.
- Prefetching 1, 4 or 16 KB ahead made no difference beyond the noise.
- Unrolling the batch's loop for AVX2 made the compiler stop using AVX-512's fused dot product. It stays rolled.
