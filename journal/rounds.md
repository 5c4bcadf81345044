# A long answer is confirmed in rounds

**Decision.** A client sends its witnesses a few tokens at a time, and hops keep their receipts as long. Every token then reaches the user later by the same delay, of up to 1.25 s, so the stream stays even.
The ledger is as it was: each position has each peer's own receipt. A client gets under a third as many messages of receipts, and a small swarm of real processes takes 14% less CPU a token.
**The aim was 9 ms for the main job's 13, which is 31% less. That has not been shown, and is probably missed.**

## The problem

A verified token of the main job took 13 ms of CPU as processes, and an unverified one 5.0 to 5.6. The profile has no peak, [as before](cpu.md#the-roofline-of-a-token): the cost is that of waking cold processes.
These are the inputs that nodes were given for each token, counted in a simulation's trace from 40 to 55 s. The world is *small*: 12 rigs, 40 desktops and 14 laptops of the main job, in one region with a round trip of 36 ms, here with 40 sessions.

| | receipts | rows between peers | batches | peers' time-outs | clients' time-outs | specs and statuses |
| --- | --- | --- | --- | --- | --- | --- |
| bd3898c7 | 25.5 | 26.5 | 17.3 | 28.5 | 0.5 | 3.5 |
| no timer for a step that has been computed, alone | 25.5 | 26.3 | 17.2 | **14.4** | 0.5 | 3.5 |
| rounds alone, in a first form | **7.3** | **17.4** | 13.9 | 10.6 | 1.4 | 4.3 |
| both | 6.9 | 17.5 | 13.7 | 7.3 | 1.4 | 4.0 |
| **as built:** and a witness gathers no steps that came together | 7.3 | 17.5 | 14.6 | **4.6** | 1.4 | 3.9 |

**Receipts were not the most frequent input.** Each step of a witness set two timers, and the second fired long after the step was done.

## The design

| | |
| --- | --- |
| **witnesses** | The client withholds tokens from the first witness, and the rest of the chain follows: one message, one batch and one message of receipts for a round. Peers need no rule for that |
| **hops** | are told how long a token is held anyway, and keep their receipts no longer, nor more than 8. A spec or a `Commit` sends them at once. A peer's tick sends those that a stalled route has left |
| **the gate** | gives a token to the user at its pick, plus the delay, plus what the witnesses take beyond a trip. So a round's first token has waited for the others, and its last waits at the gate |
| **the delay** | is none for 32 tokens, and then one token's time for each 16 more. While it grows the stream is an eighth slower. It ends at 1.25 s or 7.5 tokens: 75 ms where a token takes 10 |
| **none** | for the first token, a tap, a caller's choices, a pace over 1.25 s, or an answer that has had a sole holder. It is given up at the last token, a row that is not finite, and a taking back |
| **a long pause** | of the route is taken out of the delay, as far as it lasts over a second. The user's pause is that much shorter |

A receipt for only every fourth position would save bytes too. But all replicas would have to agree on the positions, and a dispute could no longer say where it began. A message costs what it does for its wake-up, so each position keeps its hashes.

## Each option by itself

*Small* with 56 sessions, simulated with the real transport for 90 s, one run each. No run broke a promise. The first five rows with rounds earned a token's delay for each 32.

| | messages a token | pace p50 / p99, ms | pause p50 / p99, ms |
| --- | --- | --- | --- |
| unverified | 21.7 | 271 / 272 | 360 / 366 |
| bd3898c7 | 68.2 | 276 / 281 | 724 / 924 |
| only hops keep receipts | 63.1 | 283 / 287 | 715 / 826 |
| only witnesses have rounds | 52.3 | 277 / 285 | 568 / 733 |
| both | 47.1 | 282 / 286 | 607 / 713 |
| both, and witnesses gather for 27 ms all the same | 46.3 | 282 / 292 | 734 / 961 |
| both, with at most 0.75 s | 47.9 | 278 / 285 | 543 / 718 |
| both, earned from the 16th token on | 44.5 | 282 / 297 | 624 / 834 |
| **as built** | 46.1 | 281 / 291 | 595 / 659 |

**The pace is 2% worse here, since the run's end cuts every session off**, and the score charges its delay to about 250 tokens. An answer that reaches its limit loses nothing.
At most 0.75 s costs little in this world, and is the thing to try if the main job's pace matters more than its CPU.

These were run shortly before the last change, which bears pauses of up to a second and not of a trip. *Loaded* has 12 rigs, 48 desktops, 20 laptops and 200 sessions, with the main job's faults, for 200 s.

| before, and with rounds | broken promises | refused | pace p50 / p99, ms | pause p50 / p99, s | messages a token |
| --- | --- | --- | --- | --- | --- |
| *loaded*, seed 2 | 0, 0 | 0, 0 | 341 / 391, 343 / 394 | 1.1 / 4.3, 0.9 / 4.6 | 84, 60 |
| *loaded*, seed 1, which is over full (an earlier form) | 4, 1 | 17%, 14% | 438 / 643, 432 / 688 | 2.7 / 10.8, 1.5 / 8.2 | 97, 73 |
| `agents-defaults` | 12, 11 | 1.7%, 2.4% | 105 / 337, 101 / 379 | 0.5 / 14.7, 0.4 / 16.2 | 102, 95 |
| `friends-defaults`, five seeds | 3, 3 in all | 0.8%, 0.8% | 187 / 276, 186 / 268 | 1.6 / 29, 1.4 / 28 | 25, 22 |

`liars` broke no promise, and `herd-defaults` seven. Neither was run without rounds. The fuzzer failed none of 600 seeds with `--liars --caller-chooses`, `--forge receipts` and `--liars --drafts --where-possible`.
Few of its answers are long, so an earlier form was also run with rounds from the third token on: none of 800 seeds failed, with `--liars` and `--forge receipts --drafts`.

## As processes

Two swarms ran side by side on four cores of a busy machine, in development builds, so only a pair's ratio counts. Each had 25 peers of 8 blocks, a model of 48, 36 sessions and a round trip of 90 ms, for 110 s.

| CPU a token, ms | | | |
| --- | --- | --- | --- |
| bd3898c7, and rounds | 11.1 | 9.6 | 14% less |
| unverified, and rounds | 6.7 | 9.4 | 41% more, where it was 64% |

Starting up, prompts and idle peers weigh more here than in the main job, where verifying cost 145% more. If that excess falls as this one did, by a bit over a third, the main job takes about 10 ms.

**What stands in the way.** A witness computes every row again, and the model is 22% of the CPU. The kernel has 19%, `net` 8%, tokio 8%, the allocator 7% and the protocol 10%, and outside the model, the kernel and `memmove` no function has much over 1%.
Of the 7.3 messages of receipts and the witnesses' rows that are left, each further token's delay saves less than the one before.

**The window for dials and the backlog cost a calm process nothing that shows**: 0.2% of the samples, and 0.3% for all calls of `TCP_INFO`. On loopback no process sent more than 2.4% of its segments again, and pacing begins at 8%.
Neither was looked at on a saturated machine, so why 700 processes have become slower is not explained.

## Not built

| | why not |
| --- | --- |
| sealed receipts that ride along a chain | It would save about 19 messages with no delay. But witnesses would keep all their rows, batches and timers, which the second table shows to be the larger part, and a receipt would no longer show where a step is |
| several sessions' receipts in one message | Only a gateway has several on one peer |

## Wrong guesses

- **That a witness starts when a token is picked.** It works on that position while the route does, so the first form held each token a trip too long.
  For the same reason an answer that ends at an end token may have its last one up to a trip later than before, less 27 ms for each witness. One that ends at its limit gives up its delay a token earlier.
- **That rounds saved 28% of the CPU.** Those two swarms had settled on chains of six and of five hops. The next pair settled the other way round, and showed no gain. Hence the equal spans above.
- **That every pause should end the delay.** A lost hop then cost its user less than a stuck witness did, and a busy swarm would lose its rounds just when it needs them.
