# Every format on a GPU, from the CPU's layout

**Decided:** one module, `kernels/slabs.cu`, multiplies by quantised weights as the CPU has them. It serves the 13 formats that have no module of their own, and [experts that are streamed](card-and-memory.md#split-blocks).
It has run only in the emulator and on lavapipe.

## The problem

One matrix in Q2_K, Q3_K, Q4_1, IQ4_XS or a codebook's format sent its whole block to the CPU, and the mixes that fit home machines are made of those. Streamed experts are in the CPU's layout whatever their format.

## The options

| option | for | against |
| --- | --- | --- |
| a module for each format | the fastest | a packer, two kernels and 600 KB of PTX for each, and nothing for streaming |
| widening to a format that has a module, such as Q3_K to Q6_K | no kernel | 1.9 times the memory, for people who chose the format to save it |
| **the CPU's layout** | its 32 outputs' words lie side by side, which is how a warp reads. One function unpacks a group of any format, for both back ends. No more memory than on a CPU | about three operations a weight, where Q4_K's own module takes less than one |

Up to eight rows take dot products of four bytes. Eight warps have a run each, and its terms are added in order through shared memory. For more rows under CUDA, a block unpacks a superblock into shared memory once, and tensor cores multiply 32 rows by it.

By a count of operations, an RTX 3060 unpacks about as fast as its memory delivers Q3_K, and an H200 half as fast. `FORMAT=Q3_K` has the test `real_shapes` time it. If a common format is far from its roofline there, it should get a module.

The module is compiled, and its known answers are checked, only for a model that has such a format or once a block is split. So a driver that miscompiles it costs no other model its GPU.
