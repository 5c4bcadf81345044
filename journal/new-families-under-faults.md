# The recurrent cache and the newest families, tried from outside

The [kept recurrent states](recurrent-state.md), [Gemma 4, Muse Glimmer and MiniMax-M3](families.md) and the [newest formats](codebooks.md) were tried
with inputs that their tests do not have. All models had random weights, and the machine was busy. No wrong token and no panic was found.

## The recurrent cache

Real peers held four blocks, in 19 random swarms of 25 s each. The swarms differed in their spans, sizes of head, caches (2,600 to 30,000 positions), verifying and drafter.
Two to twelve users sent follow-ups, edits within 33 positions of a page, a fold or a kept state, up to three choices and short prompts, and hung up.

| | |
| --- | --- |
| answers | 5,049, each with the tokens and the digest of 079be303's reference, which keeps the whole log |
| that reused a cache | 1,380 |
| kills and pauses | 63 |
| errors | only `busy`, and `no_holder` for verified requests in swarms that lost one of two holders |
| a peer with `--memory 260MB`, through 244 requests of 3 to 1,020 tokens | promised 247 MB, and took 244 at its peak |
| of 40 sessions of 570 positions at once, in a cache of 16,384 | 9 were served, where the whole log served 27. Each had a token or a refusal within 2.3 s |

An edit after a kill had once reused nothing. That did not come again in 12 conversations on real peers, or under 21 draws in virtual time, so its cause is still unknown.

## Settings

Logits were compared with transformers' at ten positions up to 300, for 166 folders. Each had other heads, windows, pools, experts, RoPE or tying than its fixture, or a setting left out.

| folders | |
| --- | --- |
| 105 | agree within 0.02 in BF16 |
| 14 | differ at one or two positions, by up to 0.15. With the same weights in F32 they agree within 5e-6, so it is our 16-bit rounding. Thirteen are MiniMax-M3, where that can change a choice of pools or experts |
| 43 | are refused, with a setting, a tensor or the indexer named |
| 4 | lack the RoPE of one kind of Gemma 4's blocks. transformers fails, and we take the default |

A llama in IQ1_S, IQ1_M or NVFP4 was within 0.006 of the same weights as the `gguf` package widens them.

## Calls

A scripted model wrote 55 awkward sets of arguments in each family's markup, through OpenAI's chat API, streamed and not. Muse Glimmer returned all, and the others 50.

- Gemma 4 must put its mark around a key that is empty, has a colon, or begins with `<` or `{`. A model that writes such a key bare is overruled, and the answer says so.
- MiniMax-M3 cannot write a key that is empty, begins with `/` or has `<`. Where no schema gives a type, an empty list comes back as an empty text, since the markup is the same.
- Two of its five were the script's fault: it wrote each call as one token, and very long tokens were not allowed. In shorter calls their parts passed, but for the empty list.

## Stored swarms

A founder whose `--data` had a checkpoint with YaRN from 079be303 stops with a clear error, and changes no file. Its volunteers must also delete their `swarm.json`, which the changelog
had not said. A stored Qwen3.5 starts as before.

## Tests that had become weaker

| test | what it had lost | now |
| --- | --- | --- |
| `tests/test_chains.py` | it repeated its story until a session had drafts | it tells it once, and `strangers/families.rs` has the drafts, in virtual time |
| `tests/test_recurrent.py` | what an edit reuses after a kill | `strangers/families.rs` holds that to the position |
| the clones of `checkpoints/families.rs` | recurrent blocks were cut only at 0 and 512 | they are also cut at a kept state, beside a clone that goes astray there |
| witnesses that all compute wrongly | it no longer ran with the default strategy | it runs with both, and the checker's verdict counts |

## A second look, with Qwen4, DeepSeek V4, GLM-5.2 and Inkling 2

Again all weights were random. No wrong token and no panic was found, but two wrong prompts were, and are mended: [an effort did not turn thoughts on](bugs/chat-an-effort-did-not-turn-thoughts-on.md),
and [DeepSeek V4 lost its thoughts beside tools](bugs/chat-deepseek-v4-lost-its-thoughts-beside-tools.md). Both hid behind a template that no test had rendered.

### The ten most wanted models

Nine load. Each was shrunk to six blocks in F32, with its published windows and limits, and compared with transformers 5.27.1. The logits' deviation is 0.04 to 0.23.

| model | settings | after 40 tokens | after 2,300 |
| --- | --- | --- | --- |
| Qwen4, Qwen3.8-Flash-Next | defaults | 5e-7 | 1e-6 |
| Qwen3.5 and 3.6 | published | 2e-6 | 1e-6 |
| DeepSeek V4 | published | 2e-6 | 3e-6 |
| GLM-5.2 and 5.3 | published | 2e-6 | 3e-6 |
| Gemma 4 | published | 2e-4 | 0.085 |
| Inkling 2 | defaults | 4e-6 | 4e-6 |
| MiniMax-M3 | published | 2e-6 | 2e-6 |
| gpt-oss-120b | published | 1e-6 | not run |
| Muse Glimmer | defaults | not run | 9e-5 |
| Kimi K3 | published | refused: transformers has none to compare with | |

- Gemma's 0.085 is the random model's own chaos, since nothing scales its attention. One ulp in RoPE's frequencies moves transformers' logits by 0.22. With queries an eighth as large, ours are within 7e-4.
- Muse Glimmer was first refused for a missing tensor. The script had saved its bare text model, with no head and other names. The whole model loads.
- GLM-5.3-Flash and Inkling 2 Mini are refused by their architecture. Of NVIDIA's 13 settings for NVFP4, ten are refused for `modelopt`, and three for the stand-in tensors. DeepSeek V4's call themselves FP8,
  and a folder in that form is refused for its experts' type. That error lists NVFP4 as supported, which holds only for GGUF.

### Random settings

220 folders in F32 had three to seven blocks in random order, and random heads, streams, pools (1 to 300), windows (1 to 1,024), n-grams and RoPE. Up to eleven positions of each were compared, as far as 1,099.

| folders | |
| --- | --- |
| 165 | agree within 8e-5 |
| 2 | are GLM's, and differ by up to 0.04. At the first such position, an indexer's last pick leads the next by 3e-6 or 1e-5, where the median is above 5e-3 |
| 2 | are DeepSeek V4's with YaRN's `truncate: false`, and differ by up to 1.7. We obey it. transformers overlooks it where RoPE has two sets of parameters, and without it we agree within 3e-6. No published model of the family sets it |
| 51 | are refused: 16 for a single stream, 13 for Muse's RoPE in the wrong blocks, 12 for Qwen4's `norm_topk_prob: false`, and 10 for Inkling's experts, to which the script had given two widths |

Seven fixtures of the new families were written as GGUF with random codes in IQ1_S, IQ1_M, NVFP4 and a mix, and compared with the same weights widened. Of the 28 files, 26 are within 0.04. Two are GLM-5.2's, at 0.06 and 1.4.
The second falls to 0.02 once every expert and position is chosen, so rounding had tipped a choice. That may also be [DeepSeek V4's stray logit](bugs/deepseek-v4-a-logit-strays-in-integers.md).

### Chains

34 swarms of 31 such models had two chains of three peers, often cut at different blocks. For 12 s, three users sent follow-ups, repeats, and edits near pages and folds, to prompts of up to 1,015 tokens.
23 swarms verified, and each had a drafter, though the drafts were not counted. Through 67 kills, all 499 answers had the reference's tokens and digest, 226 reused a cache, and no request failed.
A 35th swarm was ended by the script's time limit before its answers were compared.

On two cores that a compiler shared, a swarm made up to 152 repairs for two kills. The worst three made 1 to 8 on four other cores.

### Markup

A scripted model wrote twelve answers in the markup of DeepSeek V4, with its tags as special and as ordinary tokens, and of Inkling 2. They had thoughts, words, none to two calls and awkward arguments, under typed, untyped and free schemas.
They went through all four APIs, streamed and not. DeepSeek's thoughts failed in two APIs before the first mend. After it, all 936 came back as written.

Wrong guess: that the grammar forbade DeepSeek's `null`. The script had outgrown the window in which its model counted its place.

Not tried were the published templates, since none was at hand, and a GPU.
