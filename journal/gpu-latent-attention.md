# DeepSeek, Kimi, GLM and MiniMax on the GPU

**Decided:** they use the attention and the products that the GPU had, made more general. The new kernels are a norm in place, values that are
read from keys, and four for sparse attention. All of it has the CPU's bits in the emulator and on lavapipe. **None of it has been timed**, or has run on a GPU.

## The problem

The largest models, which people pool machines for, ran their blocks on CPUs. They need latent attention, RoPE on part of a head, norms over all
heads, a sigmoid router with corrections and groups, and an expert that all rows share. DeepSeek-V3.2 and GLM-5 also attend only to the
positions that an indexer chooses.

## The options

| question | taken | not taken |
| --- | --- | --- |
| the arithmetic | the CPU's: queries move into the latent's space | expanding keys for prompts, which is cheaper there and rounds differently |
| two products for each of 128 heads | the third dimension of the grid, so every tiling serves, in one launch | the experts' places, which only kernels of eight rows take. A launch for each head would be 256 a block |
| the KV page | keys alone, 73,728 bytes in DeepSeek-V3, as on the CPU | values stored again in their own order: 1.9 times the memory, which the budget does not count |
| `attn_kv_b` in one tensor | the CPU's own function splits it, and the keys' half becomes floats | a second copy of that logic |
| the shared expert | a dense network, whose result waits aside and is added last | one more routed expert: its width and formats may differ |
| the best 2,048 of a row's scores | a selection by radix, a byte at a time, and then one ordered pass that settles ties | sorting: only the set matters |
| attention to them | they are gathered into pages of the row's own, 32 rows at a time, so attention's kernels are unchanged | a mask, which would give the positions other lanes than the CPU does. An index in the kernels, which would scatter each of 32 reads of a page |
| a batch in which only some rows must choose | all gather, and a batch in which none must gathers nothing | two sets of tasks |

## What it costs

- A batch of 512 rows of DeepSeek-V3 needs about 0.5 GB more working memory, by the sizes of its buffers, since a row's queries are 74,000 floats.
- Four queries share each read of a page, so 128 heads read it 32 times, from the second-level cache at best. This is the first thing to time.
