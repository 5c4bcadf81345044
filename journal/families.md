# Model families are settings for shared parts

**Decision.** There is one decoder, put together from parts: two kinds of attention, a feed-forward network, and a mixture
of experts. A family is a function of 30 to 70 lines that reads a checkpoint's settings and chooses among them. The
manifest carries the result and not the family's name, so a volunteer needs only the parts.

The table has the greatest distance from the logits of Hugging Face transformers, whose deviation is about 1. Each
checkpoint is random, has two blocks, and was read from a sharded folder and from the split GGUF that llama.cpp's converter
made of it, at widths of 32 and 256. Positions go up to 149, and windows are 24 long.

| checkpoint | with a 32-bit KV cache (89bba79) | with 16 bits (a763a7b) |
| --- | --- | --- |
| Llama 3 | 1.6e-6 | 2.5e-3 |
| Mistral | 1.7e-6 | 3.0e-3 |
| Mixtral | 1.7e-6 | 2.6e-3 |
| Qwen2.5 | 2.9e-6 | 2.4e-3 |
| Qwen3 | 1.5e-6 | 1.8e-3 |
| Qwen3-MoE | 1.8e-6 | 2.2e-3 |
| gpt-oss | 2.0e-6 | 2.7e-3 |
| gpt-oss in MXFP4, whose inputs are rounded to 12 bits | 7.0e-3 | 9.6e-3 |
| DeepSeek-V3 | 1.7e-6 | 2.1e-3 |
| DeepSeek-V3 in FP8, from a folder only | 2.6e-6 | 2.4e-3 |

`scripts/check-families.py PATH/TO/llama.cpp` measures the second column. No real weights of these families have been run.
`cargo test -p relay --test swarm families` runs each checkpoint as a swarm, kills both hops in turn, and checks the digest.

## The problem

Only plain Llama loaded, from one file. gpt-oss and Mixtral read as corrupt downloads, because our GGUF library did not know
their tensors. `Config` had one shape for all blocks, and six files named it.

## Choices

- **Parts, and not a trait for each family.** The eight families differ in a dozen switches, and in only two structures:
  latent attention and experts. A trait would have repeated the batching and the KV cache eight times, and each copy would
  have needed its own proof of exactness.
- **Latent attention is never expanded.** Expanding DeepSeek-V3's latent to keys and values takes 40,960 numbers a position in
  the KV cache, and attending to the latent itself takes 576. The second way does 3.4 times the arithmetic for each pair of
  positions, so others expand during prefill. We cannot: the two ways round differently, and a replay must give the bits of
  the decode steps that it replaces. These figures are arithmetic, not measurements.
- **Experts are summed in the order of their indices.** Threads compute whole terms. Experts have no capacity, ties go to the
  lower index, and a NaN ranks last whatever its sign, so a row's experts owe nothing to its batch or its CPU.
- **Parts keep the bytes of their files.** gpt-oss's safetensors are transposed or keep their scales apart, and DeepSeek's are
  in FP8. They are rearranged when a block is loaded, and not when it is imported, so that any chunk is still a few ranges of
  the original files. That is what lets [a volunteer read it from the web](web-models.md).
- **RoPE turns either halves or neighbours.** We used to reorder a GGUF's query and key rows back to Hugging Face's order.
  DeepSeek pairs neighbours in only a part of each head, so the pairing is now a setting and the reordering is gone.
- **Our own reader of GGUF headers**, in 150 lines. It names a type that it does not know, where the library failed on the
  whole file, and it reads over HTTP.

## Tokenizers and templates

A GGUF file only names its way to cut text into words, so we repeat each one's rules. `scripts/check-tokenizers.py` compares ids:

| vocabulary | against | ids, all equal |
| --- | --- | --- |
| Llama 3, Llama 2, Qwen2, GPT-2 | the known answers in llama.cpp's tree | 355, 519, 389, 473 |
| Mistral's Tekken | `tiktoken` | 6,302 |
| o200k, which gpt-oss uses | `tiktoken` | 5,657 |
| DeepSeek-V3 | its `tokenizer.json` | 5,993 |
| Mistral 7B and Mixtral | `sentencepiece` | 7,200 |

Seven real chat templates, of Llama 3, Mistral, Qwen, gpt-oss and DeepSeek, give the very prompts that transformers makes of them.

## The next families

Most models that people pooled machines for were refused. These were added, and measured in the same way:

| checkpoint | from a folder | from GGUF | needed |
| --- | --- | --- | --- |
| MiniMax-M2 | 1.8e-3 | 1.8e-3 | one norm over all heads |
| Kimi K2.5, in 4-bit integers | 3.0e-3 | 5.9e-3 | a wrapper, an encoding, tiktoken, numbered calls |
| Gemma 3 with pictures | 2.4e-3 | 2.5e-3 | a wrapper, more defaults |
| Mistral Small 3.1 | 2.7e-3 | 2.7e-3 | a wrapper |
| Qwen3-VL | 1.9e-3 | 1.9e-3 | a wrapper |
| Qwen3-VL-MoE | 2.8e-3 | 2.8e-3 | gate and up in one tensor |
| DeepSeek-V3.2 | 2.4e-3 | 2.4e-3 | [an indexer](sparse-attention.md), a template |
| GLM-5 | 2.3e-3 | 2.3e-3 | the same indexer |
| Qwen3.5 | 3.3e-3 | 3.3e-3 | [a recurrent part](recurrent-state.md), gated attention |
| Qwen3.5-MoE | 2.8e-3 | 2.8e-3 | a gate on the shared expert |

- **No checkpoint's identity has changed.** A new field in `Config` would have made every volunteer fetch its weights again. A `bool` or an `Option` that
  becomes an enum keeps its bytes, and so does an enum that gets a variant at its end.
- **Wrappers are listed, and not recognised by their `text_config`.** PaliGemma has Gemma inside, and attends to its prompt in both directions. Llama 3.2's
  pictures enter through blocks of their own. A wrapper's own settings are judged like any other, unless they are named for pictures.
- **Kimi's integers are Q4_0.** Both are a code less 8, times a scale for 32 weights. Widening them as we do FP8 would have taken 3.6 times the memory.
- **Kimi names a call only in its id**, `functions.NAME:0`. We gave templates ids of our own, so the probe saw no name, and Kimi was taught a format that it was never
  trained on. The probe now tries such ids last. Some templates for Kimi also call `append` and `pop` on a list, which minijinja lacks.
- **Qwen3-Coder's two keys are read, and not listed as inert.** `qkv_bias: true` or `use_qk_norm: false` would be another model, and is refused.

Wrong guess: that `save_pretrained` writes what the publisher did. It names Kimi's layers `blocks`, and does not transpose Qwen3-VL's experts. Both forms now load.

The published `config.json` of Qwen3-Coder-480B, MiniMax-M2.5 and M2.7, Kimi K2.5, DeepSeek-V3.2, GLM-5 and 5.1, Qwen3.5-27B and 397B, and Qwen3-VL-8B and 235B each passed
`relay plan` at full size, beside an empty safetensors file with transformers' tensors. With the templates in llama.cpp's tree for MiniMax-M2, three of Kimi K2, Qwen3-Coder, Qwen3.5,
GLM-4.7 and DeepSeek-V3.2, a history with tools, thoughts, a call and its result gave the very prompt that Jinja gives. So did our own template for DeepSeek-V3.2, without the list of tools.

Not checked were the templates of Kimi K2.5 and GLM-5, and MiniMax's `tokenizer.json`. That a GGUF file of MiniMax needs NFC is from memory. A newer file says so itself.

## Gemma 4, Muse Glimmer and MiniMax-M3

Three more of the most wanted models were refused, though their blocks pass on only a row. These checkpoints have three blocks, so that
`tests/test_chains.py` can put each on three peers.

| checkpoint | from a folder | from GGUF | needed |
| --- | --- | --- | --- |
| Gemma 4, dense | 4.6e-3 | 4.6e-3 | two sizes of head, normed values, keys as values, a scale after each block, capped logits |
| Gemma 4, with experts | 2.4e-3 | 2.4e-3 | a dense network beside them, a router with a norm of its own |
| Muse Glimmer | 5.4e-3 | 5.6e-3 | norms without weights, a gate's own matrix, blocks without RoPE, a second epsilon |
| MiniMax-M3 as published, in pools of 64, up to position 520 | 2.5e-3 | 2.5e-3 | an indexer over pools, a clamped shared expert |
| MiniMax-M3 as transformers saves it, in pools of 6 | 2.7e-3 | | gate and up in one matrix |

llama.cpp's converter was not at hand, so these GGUF files are written by us, after reading its source. llama.cpp 9222 ran the two of Gemma 4, and gave transformers'
log-probabilities within 0.04. It knows neither of the other architectures. A mistake in our reading of those would be in both the writer and the reader.

- **Three flags of `Style` became enums**, for the same reason as above. Bytes after the manifest's end would also have kept old identities, but an older build
  ignores those, where it refuses a variant that it does not know.
- **A pool is whole pages.** The published pools have 128 positions and a page has 64, so a head's chosen pools are a list of pointers. `gather` now shares any page that keeps its order.
  By arithmetic, copying would have moved 4 MB for each row and block. It has not been timed.
- **A row's own pool must be among the chosen.** Then all its heads see equally many positions, and attention needs no change. `sparse_local_block: 0` is refused.
- **The CPU caps logits**, also a GPU's, so Gemma's head of 262,144 outputs can stay on a gateway's GPU with no new kernel.
- **Pairs that do not turn have a frequency of zero.** Gemma 4 turns 64 of 256 pairs, whose two halves lie 256 apart, so they are no prefix of the head.
- **Keys as values save weights, and no cache.** The keys are then normed with weights and turned, and the values are not.

Wrong guess: that `rotary_dim` says how much of MiniMax-M3's heads is turned. transformers saves 64 and heeds only `partial_rotary_factor`, and llama.cpp heeds only `rotary_dim`.
The published file has both. One that transformers has saved gets transformers' reading, and any other is refused unless the two agree.

### Their markup

None of the three writes a call as a name and then JSON or flat tags, so each would have been taught Qwen's format, on which it was never trained.

| family | a call | how it is known |
| --- | --- | --- |
| Gemma 4 | `call:f{city:<\|"\|>Oslo<\|"\|>}` | learnt from the template, as a `Nesting` |
| MiniMax-M3 | an element for each member and item, with a token before every tag | the same |
| Muse Glimmer | a message to the tool, with flat tags in it | written down in `chat/atem.rs`, since the template cannot show how thoughts, words and calls follow each other |

- **One writer of rules.** A `Nesting` changes only how strings, keys and brackets are spelt, so every keyword that binds JSON binds these too.
- **MiniMax's arguments are not streamed.** `7` may be a number or a text, and nothing a text, a list or an object. Only the schema says which, and under a union only by a later argument.
- **We do not give Gemma 4 the prompt that transformers does for words before a call.** Its template writes them after the call's result, ends the turn, and opens no other.
  We put them before the call, where the model wrote them.
- **`<|eom|>` ends a turn in other families,** and in Muse's only a message. As an end token it would have cut every answer off after its thoughts.

`CHAT_TEMPLATES=FOLDER pytest tests/test_markup.py` runs published templates through all four APIs.

## Qwen4, DeepSeek V4 and GLM-5.2

Their blocks pass on [more than one row of the model's width](row-sizes.md). The figures are again the worse of the widths 32 and 256.

| checkpoint | from a folder | from GGUF | needed |
| --- | --- | --- | --- |
| Qwen4, dense, in pools of 3, up to position 520 | 1.4e-3 | | gated residual streams, an indexer over the means of pools |
| Qwen4 with experts, likewise, in pools of 4 | 3.1e-3 | 2.7e-3 | a table of n-grams |
| DeepSeek V4 as transformers saves it, in pools of 3 and 10 | 1.1e-2 | | streams that mix, weighted summaries of pools, experts by the token |
| DeepSeek V4 as published, in FP8 and FP4, in pools of 4 and 128, up to position 520 | 4.3e-3 | 4.6e-3 | scales that are powers of two |
| GLM-5.2 | 2.9e-3 | 2.9e-3 | picks in the row |

The published `config.json` of DeepSeek V4 Flash and Pro and of GLM-5.2 and 5.3, and transformers' defaults for Qwen4, were also shrunk to six blocks in F32. Their logits were within 2.3e-6.
The GGUF files are again our own, and llama.cpp has run none of them. Like transformers, we do not round DeepSeek's keys to FP8.

- **A running state leaves a trail.** A cache must return to the start of any page, and to any of its last few positions. A pool that is under way and a convolution both need
  what came just before, so one structure keeps only the rows before such places.
- **A summary's softmax runs from position to position.** A pool of 128 is then three numbers for each of its own, where its positions would be 256.
- **Summaries are charged an upkeep for each session.** Spread over a session of one page, their first page and their trails come to 330 kB a position in DeepSeek V4. Charging every position that
  would have repeated [the mistake made with Qwen3.5](recurrent-state.md).
- **Qwen4's table stays on disk.** It has 11.5 GB or more, and a position reads 16 rows of it. Hashing a chunk for each would take 16 ms, by arithmetic. So the table is hashed once,
  and a checksum is kept for each 16 kB. A piece that has changed fails the block.

Tested only at these sizes: no table of gigabytes has been read, and none of the three has been timed.

## Inkling 2

It shares only its experts with the others. Its logits were within 4.5e-3 of transformers', also as it is published, in MXFP8.

- **Its rows carry sums.** Each part reads a weighted mean of the embedding and of each group of blocks' updates. A group that begins gets a sum of zeros, so every block does the same.
- **Biases are added in the attention kernel,** on only those pages that their 1,024 distances reach. They cannot be folded into queries and keys, since a key's share would depend on the row.
- **Four convolutions keep trails in 32 bits.** They add 2,112 bytes a position to the 4,096 of keys and values. Sixteen bits would halve that, and were not tried.
- **Its turns are messages, as Muse Glimmer's are,** and share that grammar and reader. A header ends with the kind of its content, and the last message is ended too.

Inkling 2 Mini runs its middle blocks three times. A ring could do that only if one peer held all twelve, or if a route could visit a block again. Its GGUF layout was not established.

## Left out

- A window does not free the KV cache behind it, because sessions are cut back to earlier positions. gpt-oss could save half.
- Of the mixtures of experts, only the shape of Qwen3-30B-A3B [has been timed](speed.md).
- A peer times itself on weights of zero, with which every row picks the same experts. That must understate the cost of a batch.
