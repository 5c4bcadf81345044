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
llama.cpp's own speed with these formats was not measured. IQ1 is still refused.
