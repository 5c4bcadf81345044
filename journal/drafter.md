# What guesses the drafts

## The problem

A trip through the chain can confirm several tokens, if the client can guess them, knows how sure it is, and never lets the guessing delay a real token.
Every wrong guess must also be taken out of KV caches again, the peers' and the drafter's own.

## Cutting a KV cache back

Keys and values could already be cut anywhere, since attention gives what lies beyond the end a weight of exactly zero, and a sliding window keeps its old pages.
Only `hashed` could not: it keeps a running hash. A hash for each position would take the main job's simulation gigabytes, so it keeps one for each page and a ring of the last 32, 256 bytes a cache.
That is the contract on `Cache::truncate` for any block with a running state. The hash could also be run backwards from a span's inputs, in less memory, but then a cache could not be cut by itself.

## Two drafters

**A small model** samples with the session's own noise and rules. Suppose that the large model's logits are the small one's plus an error, and that the error is Gumbel noise too. Then the chance of a hit is a softmax
of `logit + temperature × noise`, times a constant. An earlier study fitted 0.89 to the noisy scores at temperature 0.8, which is 1.1 for each unit of logit. We guessed that
the same 1.1 would hold at temperature 0. It does, so nothing was fitted again.

**Lookup** has hash chains over the last 1, 2, 4 and 8 tokens. Up to 32 earlier places vote for what followed them, each with its match's length to the power 1.5, against 4 votes for a token
that is new. Both constants were first guesses, and were kept. A suffix automaton would find the longest match exactly, but is hard to cut back.

SmolLM2-1.7B answered the prompts of `scripts/draft-prompts.json`, with up to 200 tokens each, and each drafter guessed every token from the true text before it
(`cargo bench -p relay-chat --bench drafts`). Each cell is the mean confidence and the rate of hits. The tuning prompts gave the same picture.

| held-out prompts | 135M, temperature 0 | 135M, 0.8 | lookup, 0 | lookup, 0.8 |
| --- | --- | --- | --- | --- |
| all, of about 2,000 tokens | 0.777, 0.773 | 0.752, 0.753 | 0.245, 0.253 | 0.232, 0.235 |
| confidence 0.1 to 0.3 | 0.22, 0.20 | 0.23, 0.23 | 0.20, 0.17 | 0.19, 0.15 |
| 0.3 to 0.5 | 0.40, 0.39 | 0.41, 0.40 | 0.39, 0.47 | 0.38, 0.44 |
| 0.5 to 0.7 | 0.60, 0.60 | 0.60, 0.63 | 0.60, 0.67 | 0.60, 0.69 |
| 0.7 to 0.9 | 0.80, 0.80 | 0.81, 0.79 | 0.80, 0.79 | 0.81, 0.86 |
| over 0.9 | 0.98, 0.98 | 0.98, 0.98 | 0.94, 0.92 | 0.94, 0.94 |

A lookup took 0.3 µs at the median, and 2.3 µs after 129,000 tokens. Indexing those took 41 ms, once, on another thread. Another pair of models will have another constant,
and the session rescales confidences by its real hits.

## Beside the trip

- **Threads.** A small model has a pool of its own, at a low priority, and reads a prompt 64 tokens at a time, so that other sessions' guesses come between. A lookup with no grammar is done on the client's own
  task. At most 16 guesses are under way, since real tokens are sampled on the same blocking threads. Guesses of several sessions are not batched.
- **Grammars.** A drafter has its own matcher, which it rolls back, and its own account in the sandboxes. With the answer's account, drafts could have used up its CPU time and made it fail.
- **Next turns.** Finished sessions' KV caches are kept by scope, within the same 2 GiB as the live ones, and give way to those.

## The real pair

SmolLM2-1.7B in bfloat16 ran on three real peers, with 135M as the drafter. The peers and the client were all 80 ms apart, each on 8 cores of one AMD EPYC. They answered twelve
prompts that nothing was tuned on, at temperature 0.8, with 60 tokens each (`scripts/measure-drafts.py --tokens 60`). Each figure is the median of three runs, and every digest was the same with drafts and without.

| two prompts each | ms a token, without drafts | with them | times as fast | tokens a trip |
| --- | --- | --- | --- | --- |
| prose | 193, 191 | 93, 84 | 2.1, 2.3 | 3.0, 3.2 |
| chat | 191, 196 | 75, 101 | 2.5, 1.9 | 3.8, 2.7 |
| summaries | 187, 188 | 77, 94 | 2.4, 2.0 | 3.5, 2.7 |
| JSON | 192, 189 | 59, 79 | 3.3, 2.4 | 6.0, 3.5 |
| writing code | 185, 191 | 69, 74 | 2.7, 2.6 | 4.6, 4.0 |
| editing code | 191, 190 | 30, 62 | 6.4, 3.1 | 20, 5.5 |
| the median | 191 | 77 | **2.5** | 3.6 |

The peers computed about 1.7 rows for each token, and the first token came no later. Where peers are short of compute, and not far apart, drafts gain less.

That is 2.5 times as fast at the median, where the aim was 2 and the target 2.7. The three runs' medians were 195.5, 190.6 and 187.4 ms
without drafts, and 77.0, 76.7 and 77.1 with them. All nodes together took 1.5 times the CPU.

A trip yields 3.6 tokens, but it then takes about 275 ms in place of 190, of which 120 are distance. We have not split the other 85 ms between the making of drafts, one after
another, and the peers' further passes for rows that come singly. That is where the rest of the target lies. An edit shows 20 tokens a trip, beyond the 15 drafts that may be under way, because
the stream of drafts never runs dry while they hit.

The first try had all four nodes on the same three busy cores, where the peers cannot work at once. Three tuning prompts gained 1.2, 1.5 and 1.8 times, from about 470 ms a token.
The script now gives each node cores of its own.

Not measured: lookup through real processes, answers longer than 60 tokens, many sessions on one drafter, and any other pair of models.

## Beside the release 950f130b, verified and not

The same pair, 80 ms apart, with release builds in turn on 32 virtual cores of an AMD EPYC with AVX2. Each node had **four** cores, and the verified swarm six peers. A run has one prompt of each kind, with 40 tokens. These are all the runs.

```sh
taskset -c 0-15 scripts/measure-drafts.py --model large --draft none --draft small --tokens 40 --every 2 --seed 14500    # and 14521, 14542
taskset -c 0-27 scripts/measure-drafts.py --model large --draft none --draft small --tokens 40 --every 2 --seed 14500 --verify
```

| the median prompt | build | ms a token, without drafts | with them | times as fast |
| --- | --- | --- | --- | --- |
| unverified | 950f130b | 215, 222, 221 | 92, 96, 100 | 2.44, 2.29, 2.32 |
| | 2ab4da6b | 218, 220, 223 | 92, 94, 107 | 2.38, 2.41, 2.38 |
| verified | 950f130b | 233, 231, 236 | 125, 114, 121 | 1.94, 2.05, 1.90 |
| | 2ab4da6b | 249, 239, 234 | **115, 108, 107** | 2.18, 2.25, 2.14 |

Each seed's digests were the same for both builds, verified and not, with drafts and without. The least gain of any prompt was 1.5 times for 2ab4da6b, and 1.4 for the release.

Unverified, nothing has changed. Verified drafts are 5% to 12% quicker on each seed, and most for edits, whose drafts nearly all hit: 55, 92 and 64 ms against 83, 108 and 97.
The host took 33 s and 64 s of CPU during 2ab4da6b's first and last turns.
