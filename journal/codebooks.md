# IQ2 and IQ3 stay as small as their files

**Decision.** These formats are kept in memory as they are stored, and each multiplication looks their weights up. That costs speed for a
single stream, and nothing in exactness: the weights are llama.cpp's to the bit, and pass the same integer kernel as the K-quants.

People fetch a giant in IQ2 because nothing larger fits. Every other format is repacked into plain codes, which vector instructions take apart.

| option | bits a weight in memory, for IQ2_XXS's 2.06 | |
| --- | --- | --- |
| repack as plain codes | 3.3, by calculation: six levels need three bits | as fast as Q3_K, and as large, so nobody would have a reason to choose it |
| look up at each multiplication | 2.13 | chosen |

A block of Llama 3.1 8B's shape, with as many key heads as query heads, on one core of a busy machine, by `relay --threads 1 plan`:

| | a decode step | a position of a prefill |
| --- | --- | --- |
| Q4_K | 7 to 10 ms | 2.0 ms |
| IQ2 | 43 to 44 ms | 2.0 to 2.2 ms |
| IQ3 | 51 to 54 ms | 2.1 ms |

The first version took 73 to 77 ms. It looked up four magnitudes at a time in the midst of the vector code, and chose the format there too.
Now each format has its own code, an IQ2 entry takes one look-up, and all of a superblock's are done in one plain loop.

Random models in each of the five formats gave log probabilities within 0.006 of llama.cpp's on the same weights widened to F32.
llama.cpp's own speed with these formats was not measured.

## IQ1 and NVFP4

**IQ1** is one more codebook, of -1, 0 and 1. A weight is an entry plus or minus an eighth, so eight times it is an integer, and passes the same kernel.
IQ1_M scatters its half float over four nibbles. A word of its own for it would cost 7% more memory, so it is put together at each multiplication.

**NVFP4** has MXFP4's codes, and an eight-bit float for each 16. Our kernel multiplies weights `i` and `i + 16` as a pair, and here the two have different scales.

| option | |
| --- | --- |
| fold the scales into the integers, as in the K-quants | not exact: two scales may differ by 2¹⁷ |
| widen to BF16 | exact, and 3.6 times the memory |
| pair the inputs differently for this format | a second rounding of the inputs wherever formats are mixed, and another single-row kernel |
| **sum each group twice, with one side of every pair masked** | chosen. A single row pays next to nothing, and a batch multiplies twice |

Two dense blocks of width 4,096 and their head, on one core of a busy machine, by `relay --threads 1 plan` of a development build, three times each:

| | a token | a position of a prefill, in one block |
| --- | --- | --- |
| IQ2_XXS | 69 to 86 ms; 79 to 84 before the new formats | 1.6 to 1.8 ms; 1.6 to 1.7 before |
| IQ1_S, IQ1_M | 71 to 84 ms | 1.5 to 1.7 ms |
| MXFP4 | 20 to 21 ms, as before | 2.1 to 2.3 ms; 2.1 before |
| NVFP4 | 22 to 29 ms | 3.4 to 3.9 ms |

The weights of all three are llama.cpp's to the bit. Random models in each gave logits within 0.009, at a deviation of 0.7 to 0.8, of the same weights widened to F32 by the `gguf` package.
No published file was tried. One that scales an NVFP4 tensor by a further tensor is refused, by that tensor's name.
