# A researcher's jobs: one pass, and hooks

## The problem

With SmolLM2 on four cores, an evaluation took 4 times as long as in transformers, all hidden states 15 times, and `n=8` 3.5 times as long as in llama-server. Each ending, choice and block was a session
that prefilled the prompt again. And nobody could change an activation.

A constraint: a session that uses none of this must send the same bytes as before, since any change of size redraws every simulated run.

## Steering and patching

**Chosen: whoever computes a block applies the changes to its output.** A log is then still a function of the session's inputs, so replays, copies, taps, drafts and verification needed no change.
The changes go in one message with the spec that opens a replica.

| not chosen | why |
| --- | --- |
| the client applies them, with the chain cut at each changed block | every token would travel to the client and back for each such block |
| a message of their own before the spec | either may be lost, and a replica without them gives wrong tokens silently |
| a field in every spec | one more byte in every run |

The price of one message is a bound of half a frame: 16 vectors for a model that is 8,192 wide. A vector for each of 80 blocks would need them sent in pieces, under a hash that the spec names.

Replacing a row would have let anybody have a holder answer a challenge, and so would adding to a row that is known. So a changed row that looks like a challenge becomes NaN, in the reference too.
The hashed model is four wide with values from 1 to 2, and a first test that added 0.25 met that by chance.

Sessions whose changes differ share no KV cache, even before the first changed position. A sweep of patches could share that much.

## Choices and endings

A peer forks all of a parent's positions, or whole pages of 64. Had eight choices of a 512-token prompt started from the first one's session, each would have computed 64 positions again, nearly a second prompt in all.
So the gateway prefills each shared prefix, less its last token, as a *stem*, and every choice forks all of it. Stems form a tree, so a batch's examples and each of its questions pass once.

Scores need the head at every position, which is a fifth of SmolLM2-135M. So the gateway keeps the scores, and asks only for the activations after them. Endings that come in separate requests have no stem, and lose up to a page.

## Hidden states

**First try: cut the chain at every wanted boundary,** even within a peer, and save all hops' outputs. It changed nothing on the wire and passed every test on fast peers. But peers took 30 replicas for 30 sessions,
and the planner took them to work side by side. The commit "Give any blocks' hidden states in one pass" has it.

**Chosen: each hop records its own boundaries** in one log, with rows of the usual width, so the uplink's and the memory's accounts hold as they are. Carrying them down the chain in wider rows was ruled out unbuilt: for a large model one
such row is over a frame.

Real processes, `seeded:30` with `--position-ms`, 300 tokens, one run each:

| seconds | the last block alone | all blocks, chain cut | all blocks, recorded |
| --- | --- | --- | --- |
| one peer | 4.0 | 5.6 | 4.0 |
| one slower peer | 9.0 | 11.4 | 11.3, with one plan more |
| one slower still | 18.0 | refused at 28 | 18.1 |
| the slowest | 35.0 | refused at 24 | 35.0 |
| two holders of each half | 10.1 | 20.0, with 138 plans | 10.1 |

Behind 0.25 Mbit/s the recording needed 38 s, and the session was refused at 28 s as a short prompt that was late. A plan's time for the prefill now counts the recordings' way.

**A wrong guess.** At first one pass still took 13.5 times as long as the last block's, and small batches were suspected. But every process was idle: [the gateway's socket](bugs/long-answers-crawl.md) sent 2 MB/s.
So one pass alone gained little, and with that fixed the ratio is 1.5, for 1,000 tokens of SmolLM2-135M.

## Beside the baselines

The aim is at most 1.5 times the baseline, and [BENCHMARKS.md](../docs/BENCHMARKS.md#a-researchers-jobs) has the table. The timings that set the aim name neither the model's size nor transformers' floats.
We take the 135M, and bfloat16, which is transformers' default for it and the harder baseline. Three tasks meet the aim. **Hidden states meet it in float32, and miss it in bfloat16.**

Every run of them beside transformers, in seconds, as medians on two cores. A bare loop of multiply-adds did 20 to 44 billion a second on one of those cores, from minute to minute, so only a row's own figures compare:

| build | rounds | ours | bfloat16 | ratio | float32 |
| --- | --- | --- | --- | --- | --- |
| development, on less busy cores | | 1.55 | 0.73 | 2.1 | |
| development | 3 | 2.5 | 1.1 | 2.3 | |
| release, beside a compiler on the same cores | 7 | 3.06 | 2.43 | 1.26 | |
| release; then with the changes below, but for the last | 7 | 2.47; 2.12 | 1.30 | 1.91; 1.63 | 2.54 |
| release; the same; then with all | 9 | 3.54; 2.83; 2.57 | 1.88 | 1.88; 1.51; 1.37 | 3.84 |
| with all: the table's run | 11 | 3.09 | 1.98 | 1.56 | |
| with all, on a full machine | 11 | 3.85 | 3.53 | 1.09 | |

On the full machine an evaluation took 49 s against 589 in float32, which says more about the load than about either. conda-forge's `llama-server` had flattered us, with ratios of 0.12 for `n=8` and 0.21 for short prompts.

**Where the time went.** Only 52% of the nodes' CPU was in products. The states are 35 MB, and each copy into fresh memory also pays for 8,600 page faults, mostly while the other core waits.
Each change is smaller than the clock's noise, so its gain is its share of `perf`'s samples:

| change | % of the nodes' CPU before | after |
| --- | --- | --- |
| a recording makes room for a job at a time, and doubles, where it grew by quarters | 8.2 | 3.2 |
| the client hands its recording over, where it copied and compared it | 2.2 | none |
| the gateway sends those very rows, where it built a file of them | 1.1 | none |
| keys and values are narrowed 32 at a time | 2.5 | about 1 |
| the test for 16 bits on the wire is SIMD | 0.7 | 0.3 |
| a product's outputs go straight from the registers to their rows | 4.5 | not told apart from the product |

The Python client now reads into its array. Receiving took 280 ms at best of five, and takes 77. A bare `readinto` took 51, within the noise, and was not kept.

**Wrong guesses.**

- That the products were slow. A copy of their loop in C, on weights from memory, ran at 89% of the bare loop. Tiles of 12 rows for 8 gained nothing, nor did fetching the next slab during all of this one.
  Fetching the outputs' lines ahead gained 4% there, and was not tried in the kernel.
- The first direct writes chose between a whole and a partial slab for each row. The compiler then put all sums on the stack, behind writes that missed the caches, and that wait was 10% of the product. The choice is now made once for a tile.

**What is left.** Products are 60% of the nodes' CPU, attention 9%, and recording, hashing and sending the rows 17%. The last batch's rows and the answer travel with nothing beside them, for about an eighth of the time.
Not tried: recording a batch while the next one computes, logs of 16 bits, and huge pages for large buffers.

## What was checked

`scripts/same-histories` found all 403 histories the same with these changes as without. With forward hooks, transformers' hidden states are within 0.0001 of ours for `seeded:8`, and within 1.5% of their length for SmolLM2-135M in `Q4_1`.
