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

[BENCHMARKS.md](benchmarks-until-950f130b.md#a-researchers-jobs) has the latest run. An earlier one, on less busy cores, gave 14.1 s against 34.8 for the evaluation, 1.55 against 0.73 for hidden states, and 1.95 against 20.3 for `n=8`.
A round of all 500 prompts did not end within the four minutes that it was given.

**Hidden states miss the aim of 1.5 times.** The last block's alone took 1.5 to 1.7 s where all took 2.0 to 2.2, so even with free transfer the prefill would be over it. In a profile 64% of the samples are in the vector kernels,
and 8% in `memmove`. transformers is faster in bfloat16 than in float32 on this CPU, while our sums must have the same bits everywhere. Not tried: a release build, and fewer copies between the peer's log and the NumPy array.

## What was checked

`scripts/same-histories` found all 403 histories the same with these changes as without. With forward hooks, transformers' hidden states are within 0.0001 of ours for `seeded:8`, and within 1.5% of their length for SmolLM2-135M in `Q4_1`.
