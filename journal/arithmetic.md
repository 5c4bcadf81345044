# Arithmetic: inputs of 12 bits, and a KV cache and activations of 16

**Decision.** For checkpoints, a quantised layer's inputs are rounded to 12-bit integers, 256 to a scale; keys and values
are IEEE half floats; and every block rounds its output to a 16-bit float with six bits of exponent. That is revision 2 of
the arithmetic. It is 28 times closer to the unrounded model than llama.cpp is.

| SmolLM2-135M (Q4_1), against the same weights with nothing rounded | mean KL divergence | top token changed | largest error in a logit, five prompts |
| --- | --- | --- | --- |
| **Relay Chain** | 1.2e-4 | 2 of 256 | 0.10 to 0.22 |
| llama.cpp | 3.4e-3 | 7 of 256 | 0.45 to 1.12 |

`scripts/check-smollm2.py logits accuracy` gives both rows. The unrounded model is llama.cpp's run of the weights widened
to F32, with an F32 cache. It is one small model and one text; no large model's real weights were at hand.

## Problem

[Revision 1](checkpoints.md) read five quantisations, expanded them by up to half in memory, and kept caches and activations
in `f32`. A 70B's `Q4_K_M` was refused for its Q5_K tensors. Any change alters every digest, so all were made at once.

## Linear layers

- **One integer sum for 256 weights.** A K-quant's code times its integer sub-scale is at most 2¹² in magnitude, so with
  inputs of 12 bits, 256 products fit in 32 bits. The sum is exact in any order, and so a kernel may use whatever
  instructions suit the CPU and the batch. Floats come in once for 256 weights, where 16-bit inputs needed them every 32.
- **Not 8 bits**, as llama.cpp has. It would double the ceiling for prefill, but that rounding is most of its error above.
- **One packing for all 13 quantisations.** A format is a row of a table (`linear/layout.rs`) and a few lines that read its
  file's bits (`linear/stored.rs`). None takes over 1.03 times its size in the file. Each must give the very weights that
  llama.cpp reads from the same bytes (`scripts/record-formats.py`).
- F32, F16 and BF16 weights still multiply unrounded inputs.

## Activations

Rounding only what is sent would make the bits depend on where spans end, so every block rounds. These figures are for the
widened model with nothing else rounded, at all 1,024 positions of the same text, from a throwaway program.

| a block's output as | mean KL divergence | top token changed | largest value |
| --- | --- | --- | --- |
| bfloat16 | 1.9e-4 | 6 | 3e38 |
| **six bits of exponent, nine of fraction** | 1.3e-5 | 0 | 4e9 |
| IEEE half | 3.5e-6 | 1 | 65,504 |

The IEEE half is the most accurate while it lasts. But even this small model's residual stream reaches 22,173, a third of
its range. Our format gives up one bit for that range, and its error is still a tenth of the total.

The wire needs no flag: `wire_floats.rs` sends 16 bits whenever that is lossless. Nodes still keep saved activations as
`f32`, which for a short span is more memory than the KV cache. `--memory` now counts them, and one block's worth of
working memory. A peer with one block of an 8B and room for 8,192 positions peaked at 378 MB through a prompt of 4,000;
its budget was 173 MB, and is now 659.

The budget also counts 80 MB for the program. Without that, three peers of SmolLM2 with `--memory 300MB` peaked at 304 to 353 MB under
36 prompts of 1,500 tokens. With it they peak at 240 to 294 MB.

## What keeps 32 bits

`seeded` has the digests and the id that it had. A checkpoint whose blocks are all F32 keeps 32 bits too, so that
`relay export` gives a model with the bits of its original.

## Attention

The order of its sums is that of [the first kernel](kernels.md). Three things changed without changing a bit of `seeded`:

- Hidden positions get a weight of exactly zero, and no NaN or infinity enters the cache. A pass can therefore fill the
  cache first and attend on all threads, and a sliding window is only another mask.
- Four query heads share each read of a page.
- Pages are reference-counted and copied on write, so a clone of a cache that is cut back shares its full pages.

## Other machines

Scalar code, SSE2, SSE4.2, AVX2 and AVX-512 give the same digests. So does NEON: every test of `relay-kernels` and
`relay-model` passed under `qemu-aarch64` at dea330b, and again at be2b6ae. No real ARM machine was used, and its speed is unknown. With Rust's
standard library for that target, a cross compiler and `qemu-user` installed:

```sh
export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER=aarch64-linux-gnu-gcc
export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_RUNNER="qemu-aarch64 -L /usr/aarch64-linux-gnu"
cargo test --target aarch64-unknown-linux-gnu -p relay-kernels -p relay-model --lib --tests
```

[A GPU](gpu.md) has since been given the same arithmetic. The sums of quantised layers use only integers and separately rounded additions and
multiplications. Rounding their inputs, attention, norms and float weights also need IEEE division, square roots or fused
multiply-adds, which CUDA guarantees and WGSL does not.

## Wrong guess

Unrolling each format's unpacking in the source made the crate take three minutes to compile, since every format's branches
were generated for every format and instruction set before being discarded. With rolled loops and `if const` it takes 45 s.
