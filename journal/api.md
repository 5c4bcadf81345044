# A drop-in API

**Decided.** A model's way to write tool calls is read off its chat template, and a grammar keeps calls and JSON well
formed while sampling. Every rule that needs no grammar is applied by the last peer. A prompt is scored from a *tap*: a
session that only prefills, and returns one boundary's activations. Embeddings and hidden states use the same tap.

| eight peers, `seeded:96`, 2 ms a block step | before (30e4102) | after (e6f19f0) |
| --- | --- | --- |
| prefill 100 tokens | 0.59 s | 0.45 s |
| score them (`echo`, `logprobs`) | 19.99 s | **0.45 s** |
| generate 40 more | 8.50 s | 8.31 s |
| the same with penalties | refused | 8.34 s |
| the same under a JSON schema | refused | 8.24 s |

`scripts/check-clients.py speed`, medians of three, on a loaded machine; the delays are emulated, so load hardly shows. This is
loopback, where the extra leg of a constrained session costs nothing. For what it costs across the world, see the rows
"relay" and "ring" in [path](path.md).

## The problem

With stock clients at their default settings, 22 of 45 common calls worked. Every agent framework sends `tools` in its first
request, and was refused. Scoring, which evaluation harnesses live on, took a trip down the chain for each prompt token.

## Tool calls

| option | for | against |
| --- | --- | --- |
| a parser for each family, chosen by a flag | can follow any syntax | dozens of parsers, and a user who must know which |
| one format of ours for every model | little code | throws away what the model was trained on |
| **read the format off the template; ours where that fails** | no flag and no list of families | only for calls that are a name and then JSON |

We render a made-up conversation with one call and with two, and take what stands around the names and arguments. Among the
templates that llama.cpp collects, that finds the format of Qwen 2.5 and 3, Llama 3.1 to 3.3, four generations of Mistral,
Hermes, Granite 4 and gpt-oss. It finds none for Qwen3-Coder and GLM, whose arguments are XML, or for DeepSeek and Kimi K2;
these get our format. That check was of templates only: **the one real model that has called tools here is SmolLM2-135M**,
in our format and with the call forced.

*Constrain, or parse afterwards?* Unconstrained, a session with tools would keep the ring's speed. But a streamed call cannot
be taken back, so a model that misspells a name or a brace would have to be passed on broken. We also thought of running the
ring until a call begins and then starting a constrained session, and dropped it: that second session is a newcomer, and
could be refused in the middle of an answer. So a session with callable tools is constrained from its first token.

JSON gets at most one space after a comma or colon. Each token of indentation would cost a trip round the chain.

## Several sessions in one request

`n`, several prompts and embeddings run 16 sessions at a time. One that is refused as busy beside others waits for them, and
lowers that number. Otherwise a small swarm would refuse a batch because of the batch itself.

## Unknown fields

Refusing every unknown field would break clients each time they gain a harmless one, and ignoring them gives other answers
than were asked for. We refuse the fields that shape an answer on other servers, and name the rest in a header. The list will
need new entries as those servers grow.

## Against transformers

`scripts/check-clients.py states`, SmolLM2-135M in Q4_1, 34 positions and all 30 blocks: a hidden state is off by 0.36% of its
length at the median and 1.9% at most, and a log probability by at most 0.075. transformers widens the weights and multiplies
in 32 bits, while our kernels round activations. For the seeded model, which rounds nothing, the tests demand 1e-4.

## What failed, and wrong guesses

- We expected the grammar compiler to refuse what it cannot do. Of about 9,000 random schemas, those with numbers beyond 2^53
  or a very fine `multipleOf` made it overflow or allow a wrong constant, and `multipleOf: 999983` took 22 s and 600 MB. We now
  refuse those first. It also follows `$ref` by
  recursion, so it runs on a large stack, and a schema's size is bounded. The release build aborts on a panic, so a panic
  in that library would end the gateway. Schemas are now [compiled in a child process first](limits.md).
- OpenAI's library fails on a stream whose choices first appear out of order. A chat stream now opens all its choices at once.
- A session that is still waiting to be admitted reports progress too. That began the stream, and turned a 503 into an error
  event, which libraries do not retry. Progress now begins a stream only once the session has a chain.
- lm-evaluation-harness 0.4.13 can use our tokenizer for everything but scoring with a chat template, where it fails before it
  sends a request. The example gives it the model's own tokenizer for that.
