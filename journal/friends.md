# From an invitation to an agent

**Decision.** One word carries all that a friend needs. The local network is used only by a peer whose user has opened it to others. The gateway
bends to what agents send wherever that cannot change an answer. None of it touches the control plane.

Tried as a new user would, a private swarm took a key file, an address and a forwarded port, and Codex and OpenCode failed on their first request.

## Getting together

| question | chosen | and not |
| --- | --- | --- |
| the invitation's letters | base 32, about 90 of them | base 64, which is a sixth shorter, but has `_` and `-` for a chat to take as formatting |
| what names the node | in a private swarm only its key | its id too: 51 letters more, and a founder without `--data` has a new one at each start |
| mDNS | `mdns-sd` | libp2p's, which finds peers and cannot say what they run, and works only inside a running node |
| the router | `igd-next` and `crab_nat`, before the peer starts, so that the usual dial-back judges the result | libp2p's UPnP, which maps after the start and has no NAT-PMP |
| who asks | a peer with `--listen` or an invitation | any that joins a remote address: that user never said to open a port |
| how a member sees holes | a client beside the peer, every 2 s and 0.25 s more for each peer | the peer's own table, which the state machine does not show |

## Agents

We recorded what the real programs send. Codex 0.177 has three namespaces of tools, two `developer` messages in a row, and always a `web_search` with
`external_web_access: false`. OpenCode 1.19 asks for 32,000 tokens, and sends two user messages in a row. So:

- A limit is cut to the context, and also to the swarm's KV caches: a volunteer's default of 16,384 positions would have refused OpenCode too.
- If a template refuses a conversation, runs of system and user messages are joined, and it is tried again.
- A stored response holds its whole conversation. That is quadratic, but dropping one never breaks another.

No model that we can fetch is able to use a tool unprompted. So the tests have [a scripted one](../tests/actor.py), and show that the programs and the gateway
understand each other, not that a real model codes well.

## Sampling

A model's recommended settings apply only if a request names no temperature. Filling in each missing field, as vLLM does, would have made the gateway and
`relay reference` give different tokens for the same fields.

## Markdown

The gateway formats answers with `pulldown-cmark`. The other way was to copy a parser and a sanitiser in minified JavaScript into the repository,
where `cargo deny` would see neither.

## Models

Gemma 3, GLM-4.5 and Kimi K2 give transformers' logits within 0.006, from folders and from GGUF. Gemma 3 270M on the Apache licence:

| perplexity | ours | llama.cpp, weights widened to F32 | llama.cpp as it comes |
| --- | --- | --- | --- |
| all 1,967 tokens | 10.900 | 10.900 | 10.948 |
| the first 700 | 11.674 | 11.673 | 11.774 |

The first test took 700 tokens, and missed its 0.5% by llama.cpp's own rounding of activations. It now takes the whole text, and also holds us to 0.05% of the unrounded figure.

**Wrong guesses.** We took llama.cpp for the judge of Kimi's tokenizer, but it does not cut words at capitals, and Moonshot's pattern does. And giving
Gemma's name for a norm the first place in a list changed the seeded model, whose weights follow from their names. A peer's known-answer test caught that.
