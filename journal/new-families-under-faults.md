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
