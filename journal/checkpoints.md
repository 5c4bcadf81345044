# Checkpoints: quantised weights, with the same bits everywhere

**Superseded in part**: since 1778ddb inputs have 12 bits, and the KV cache and activations are rounded to 16.
The speeds and the differences in logits below are from before that. On the tests' tiny model the greatest difference from
llama.cpp on F32 weights is now 0.038, where it was under 0.002, and the test's tolerance rose from 0.002 to 0.05.
[arithmetic.md](arithmetic.md) and [speed.md](speed.md) have the present figures.

**Problem.** Real models come quantised, and a step is bound by reading the weights, so they must stay small in
memory. The result must still not depend on the CPU, the batch or the threads. The aim was 0.8 times llama.cpp's
tokens a second.

## Choices

- **Inputs become 16-bit integers, 32 to a scale.** Integer sums are exact in any order, so a group's sum is the
  same on every instruction set; the groups are then added in order, one output to a lane, as in
  [kernels.md](kernels.md). llama.cpp rounds to 8 bits. 16 need only a multiply-add of pairs, which the SIMD
  library has on every CPU, so there is one kernel and no intrinsics. They are also far more accurate: see below.
- **Formats are repacked when loaded**, never rounded again, into four layouts. The two-level scales of Q4_K and
  Q6_K are multiplied out and Q6_K's codes become bytes, which costs 33% and 52% more memory and saves two kernels.
- **Threads share out outputs, never a sum**: 64 outputs of a matrix, or one key-value head of one session. For
  that the cache became one for each head. `seeded` has one head and keeps its own path; its digests are
  unchanged, and four alternating runs of its benchmark showed no difference beyond the noise (a warm step:
  2.3 to 3.7 µs before, 2.0 to 2.9 after).
- **Files are read, not mapped.** The weights are repacked anyway, and so the very bytes that are used get hashed.
- **Hugging Face's `tokenizers` does all text**; a GGUF's vocabulary is turned back into a `tokenizer.json`.
- **What is unknown is refused.** A left-over tensor, such as a bias, would otherwise give wrong text and no error.

## Measured

`scripts/check-smollm2.py`, with SmolLM2-135M-Instruct (Q4_1, with a Q8_0 head), beside llama.cpp as
llama-cpp-python 0.3.38 builds it for this CPU, a virtual AMD EPYC (Zen 5, AVX-512). Tokens a second, medians of
seven alternating turns on a shared machine. llama.cpp is driven from Python, one call a token.

| | threads | `relay reference` | llama.cpp | ratio |
| --- | --- | --- | --- | --- |
| generating 128 tokens | 1 | 140 | 104 | 1.35 |
| | 4 | 214 | 143 | 1.50 |
| reading a prompt of 512 | 1 | 504 | 160 | 3.16 |
| | 4 | 1,066 | 577 | 1.85 |

Other load moved the speeds by up to a factor of two; over three runs the ratios for generating stayed between
1.26 and 1.55. That is one model in one format on one CPU: Q4_1 is little used, and llama.cpp may well be better
tuned for others.

| greatest difference in logits, on five prompts of 5 to 542 tokens | |
| --- | --- |
| from llama.cpp on the same weights widened to F32 | 0.002 to 0.006 |
| from llama.cpp on the file as it is | 0.45 to 1.12 |

The second row is llama.cpp's own rounding. All prompts' ids were equal. Six peers of five blocks each, with the
founder gone, answered "The capital of France is Paris. It's a city that's steeped in history…", and kept the
reference's digest while one was killed and came back.

On a small random model (`scripts/check-checkpoints.py`), logits are within 0.001 of llama.cpp's for F32 and F16,
0.015 for BF16, and 0.04 to 0.08 for the five quantised kinds.

## Wrong guess

Passes of 16 rows, which suit `seeded`, were kept at first. A prompt then read hardly faster on four threads than
on one (820 against 686 tokens a second), and a profile put a third of the time in the kernel's scheduler: the
threads fell asleep between matrices. Passes of 128 rows cut the system time on six threads by 40 to 75%.
