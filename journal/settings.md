# Settings that nobody reads

**A checkpoint's settings are asked for through one reader, which remembers what was read. Whatever is left over is refused by
its name, unless it is known to change nothing.**

## The problem

A family asked for the settings that it knew, and took a default if one was absent or of another type. An audit found three files that
gave wrong logits in silence. We then went through what llama.cpp (as in llama-cpp-python 0.3.38) and transformers 5.27 read for our families, and found more:

- **Ignored:** `attention.causal`, `is_causal`, `rope.scale_linear`, `rope.scaling.attn_factor`, `rope.freq_base_swa`,
  `attention.sliding_window_pattern`, `attention.temperature_scale`, `prism.hadamard.*`, Mistral's `layer_types`, and YaRN's `mscale` outside DeepSeek.
- **Another default than transformers':** `rms_norm_eps`, `rope_theta`, `sliding_window`, `max_window_layers`, `norm_topk_prob`, `n_group`,
  `topk_group` and `routed_scaling_factor`.

## Options

| | why not |
| --- | --- |
| list the keys to refuse | next year's key passes in silence |
| refuse every key that is not listed | publishers add notes such as `unsloth_fixed`, and nobody can edit a file on the Hub |
| **refuse what is unread, and tell notes by where they stand and by their words** | chosen. A note that is not listed gets a warning |

The words are a guess, so they only ever refuse. A key passes as a note if the code that its file is for
[is known to ignore it](bugs/k3-unknown-setting-judged-by-words.md).

## `yarn_attn_factor`

We took it for transformers' `attention_factor`, which replaces YaRN's gain. But the converter also writes it for vLLM's `attn_factor`, which
transformers ignores, and llama.cpp reads the key for none of our families. Ignoring it too would be wrong for a model of the first kind, and
refusing it would shut out DeepSeek-R1-0528-Qwen3-8B. So two values pass: the usual gain, and its inverse, by which that model's
`attn_factor` cancels the gain in vLLM.

## DeepSeek's groups

llama.cpp's converter began to write them long after DeepSeek-V3 and R1 were converted, and llama.cpp runs such files without groups.
On random weights in V3's layout that moves a token's log probability by a median of 0.18, where rounding moves it by 0.005.
A file with V3's 256 experts, width and vocabulary gets V3's groups. Any other is refused, since Kimi K2 has the same architecture and no groups.

## The rules, case by case

A setting with a value of the wrong type, or that stands in two places with different values, is refused.

| a setting that we do not know | is |
| --- | --- |
| among the architecture's or the tokenizer's GGUF keys, or RoPE's parameters | refused, unless it is a tokenizer's option that is off |
| in a `config.json` that has code of its own (`auto_map`), or is from a later transformers than 5.27 | refused |
| elsewhere, with a word such as `rope`, `attention` or `scale` in its name | refused |
| but as text under a name that ends in `note`, `remark`, `comment` or the like, in a file for known code | let in with a warning |
| any other | ignored by transformers and llama.cpp, and so taken for the publisher's note, and named in a warning |

Some GGUF files do not say enough:

- **`yarn_attn_factor`** is written for two settings with different meanings. A file loads if the value is YaRN's usual gain or,
  as in DeepSeek-R1-0528-Qwen3-8B, its inverse. It then has the usual gain, as in transformers and llama.cpp. Any other value is refused.
- **DeepSeek** needs `expert_gating_func`, `expert_group_count` and `expert_group_used_count`. An older file in the very shape of
  DeepSeek-V3, R1 or Kimi K2 may lack the last two, and is given the published groups. Kimi K2's is also given its `yarn_beta_fast`.
- **The sliding window** of Mistral is dropped by llama.cpp's converter. A file with the very shape and RoPE of Mistral 7B v0.1 is given the published 4,096.
- **SentencePiece** has the first token 1 and the end token 2 if the file names none, as in llama.cpp.
- **`pooling_type`** is not used: each request for an embedding names its own pooling.

A linear RoPE factor lengthens the context only beside an `original_max_position_embeddings`. As in transformers, `model.safetensors` goes before an index of shards, and a folder's own `lm_head.weight` before `tie_word_embeddings`.
A folder's added and special tokens are also those of `tokenizer_config.json`, `special_tokens_map.json` and `added_tokens.json`.
