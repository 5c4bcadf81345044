# Gemma and Qwen3.5 on a GPU

**Decided:** their blocks, and Muse Glimmer's, go to the GPU. A recurrent block's state and rule stay on the CPU. All of this has run only in the emulator and on lavapipe, where the families' tiny checkpoints give the CPU's bits.

## The problem

Two of the most used families had only their heads computed there. Gemma has norms after its parts, GELU, a norm of values, and heads and RoPE that differ by block. Three of Qwen3.5's four blocks are recurrent, and the fourth has gates.

## The choices

| question | taken | not taken |
| --- | --- | --- |
| the recurrent rule | on the CPU, between the GPU's products. The state's cuts, folds and forks exist once, and `CpuRule` is the code that a CPU block runs | a kernel: it would spare three waits for the GPU in each block and about 120 KB on the bus for each row, but needs the log of deltas and its folds a second time |
| blocks whose heads differ | tables for each kind in a pass, and a pool of pages for each geometry | one pool of the largest pages. A page that another geometry has used may hold NaNs where scales belong, and zero times those is no zero |
| what a block's cache is charged | a page of every geometry, since pools never shrink and a span may move | its own, which would leave Gemma 4 more blocks. Qwen3.5's recurrent blocks are charged pages too |
| values that are the keys | the keys' matrix is loaded twice | a copy after the product, which needs a kernel |
| the norm of values | a launch of its own | a pointer in `append`, whose arguments already have Vulkan's 128 bytes |

The rule bounds a prefill of Qwen3.5, which is therefore slower than one of a model with attention. `SHAPES="gemma gated recurrent" CPU=1` has the test `real_shapes` time all three beside the CPU.
