# Several exact tokens from one trip

**Decision.** The client streams a drafter's guesses behind each token, the ring's last hop judges them, and a correction is its own rollback. A draft is sent if its chance
outweighs the price that its hops quote, as far as it may be wasted. Slow sessions bid more. [drafter.md](drafter.md) has the drafters, and [sampler.md](sampler.md) the sampler.

## The problem

With one token a trip the main job cannot go below 246 ms, and it was at about 320. The sampler is deterministic, so a guess that proves right gives the very row that the token would have.

## The seams

A log got a commit point and a cut back to any position, and one predicate now says what a step is. `scripts/same-histories` showed 403 of 403 histories unchanged by that.
A session's `pace_ms` is the time of a trip, which deadlines and admission read. Growth, downlinks and saved inputs read the time of a token, by way of `tokens_per_trip`.

## The rules, and why

| rule | the other way |
| --- | --- |
| Only a committed row replaces a draft. | If any other prefix did, a hop could send a forged draft downstream, replace it, and leave. Its successor's true row would then seem to vouch for the forgery. |
| Vouching reaches the furthest draft that a hop has ever had, and no draft confirms a committed row. | Dropping a hop's drafts when its source changes does not reach the hops further on, which have computed from them. |
| Rows carry one byte, the number of drafts up to their end. | A position and a prefix, as in the prototype. The running hash already shows whether the receiver's drafts are the sender's. |
| `Commit` is a message of its own, sent before a spec or a close. | Two prefixes in each spec, which sessions without drafts would pay for, and which a `Close` would lack. |
| The last hop drops a draft that its pick refutes, before computing it. | Sending every output to the client. It still does where no ring is closed, and the client judges. |
| Bridges carry no drafts, and a bridged or traced session makes none. | Drafts in the client's saved rows. Those under way are committed by the polls that a cut brings anyway. |
| A replica computes drafts within a credit: two wrong ones for each committed row. | Refusing drafts while a peer's price is high. Honest drafts that are under way would stall until a poll. |
| A guess is believed as far as the drafter's recent ones have proved right. | Believing its confidence. One that is sure and always wrong would then use all its credit, for ever. |

An independent reading found two faults, each now with a test. A new source's first message had committed rows and stale drafts together, and was dropped whole, so the awaited row was never
confirmed. And a reader could have the drafts sent again without limit, since they counted against no ration.

## The price

All figures are simulated with the real transport, with the recorded drafter replayed at 20 ms a draft and 2 ms a token of prompt. They are from before alarms and the uplink's budget, and
these seeds were used for tuning. *Sixth* is the main job in one region at a sixth of its size, for 190 s. Each cell has seeds 1 and 2.

| a draft is sent if its chance is at least | `pace_p50`, ms | `pace_p99`, ms | `pause_p99`, s | tokens a trip | rows a token | broken |
| --- | --- | --- | --- | --- | --- | --- |
| no drafts | 316, 286 | 343, 308 | 2.5, 2.9 | 1 | 1 | 0, 0 |
| 2 × price / worth, the price capped at 110 ms, as in the prototype | 218, 212 | 250, 231 | 5.9, 4.0 | 1.8, 1.8 | 1.09, 1.07 | 0, 0 |
| price / worth, capped | 187, 168 | 266, 220 | 11.7, 6.4 | 2.6, 3.1 | 1.41, 1.40 | 21, 1 |
| half of that | 181, 164 | 275, 237 | 18.3, 7.6 | 2.8, 3.1 | 1.52, 1.53 | 36, 5 |
| price / worth, with no cap to speak of | 246, 227 | 293, 251 | 3.3, 5.7 | 1.5, 1.6 | 1.11, 1.11 | 0, 0 |
| 1.1 × price / (price + worth), with no cap | 212, 197 | 252, 232 | 5.9, 5.5 | 2.1, 2.1 | 1.14, 1.14 | 0, 0 |
| **the same, and the drafter runs ahead of what is sent** | 205, 188 | 259, 230 | 6.0, 5.6 | 2.1, 2.2 | 1.15, 1.14 | 0, 0 |

*Worth* is the time of a trip times the session's bid.

- **The wrong guess was that a draft costs its price.** A right one is a row that would have been sent anyway, so only the chance of being wrong counts. The cap had hidden that: the price was
  nearly always above it, so it was a constant, and no loaded hop could slow its drafts. Without a cap, a price of over ten times the worth stops them all.
- **Pace is bought with pauses.** At three tokens a trip the median is near 165 ms, and repairs then break the 10 s. In *half*, which is a sixth with 48 blocks, drafts take the share of hops with a
  current copy from 91% to 74% (four seeds). So the next bottleneck is the uplinks, which send each committed row two or three times.
- **Bids.** In *half*, seeds 1 to 4, the fourth power in place of the eighth took `pace_p99` from 132 ms to 147. On an early form of the uplink's budget, the sixteenth, with bids of up to 64, took it from 128 to 123,
  and the median from 102 to 104. That is what is kept.

## Routes for drafts

The first full runs of `lanternfish-drafts.toml`, before the uplink's budget, broke nothing but refused newcomers. The roofline's mean is 134 ms, and 169 for prose.

| seed | pace p50 / p99 without drafts, ms | with them | `pause_p99`, s | `first_token_p99`, s | refused |
| --- | --- | --- | --- | --- | --- |
| 7101 | 286 / 307 | 199 / 240 | 2.3, 4.1 | 5.0, 6.6 | 0, 49 |
| 7102 | 294 / 321 | 215 / 277 | 2.7, 3.6 | 6.1, 7.8 | 10, 53 |
| 7103 | 291 / 325 | 204 / 254 | 2.7, 3.8 | 6.1, 7.8 | 0, 70 |

The wrong guess was that drafts had taken the newcomers' room. They had only made quotes uneven, and [newcomers dithered](bugs/admission-a-newcomer-keeps-changing-its-chain.md).

Two thirds of the slowest sessions had their client in Asia and their chain elsewhere, while Asia's own chains were the fastest, at 160 ms. A ring hides its client's distance, but drafts come from the client.
So the planner charges a ring its client's round trip for the share of trips that have a right draft. It also weighs waits against trips, and pays an uplink's toll for each token of a trip.

*Pair* is the main job with 48 blocks, 165 peers and 440 sessions, in two regions 120 ms apart. Each cell has the tuning seeds 1 and 2. Nothing broke and nobody was refused. Read 5 ms of `pace_p99` as noise.

| in *pair*, each row adding to the last | `pace_p50`, ms | `pace_p99`, ms | `first_token_p99`, s | tokens a trip |
| --- | --- | --- | --- | --- |
| with the uplink's budget | 102, 101 | 143, 131 | 4.4, 2.7 | 2.6, 2.6 |
| newcomers keep their chains | 103, 101 | 137, 134 | 3.5, 2.9 | 2.6, 2.5 |
| the client's distance | 99, 97 | 137, 130 | 4.1, 2.5 | 2.7, 2.6 |
| **trips, and a toll for each token** | 96, 95 | 139, 126 | 4.0, 2.7 | 2.8, 2.7 |

At full size, on seed 1 with `tail_s=40`, the three together took the pace from 205 / 255 to 191 / 248, `pause_p99` from 2.6 s to 2.2, `first_token_p99` from 7.5 s to 6.0, and refusals from 120 to none.

## Right drafts can starve copies too

In `real-links`, with links of 50 Mbit/s and short answers, drafts broke promises that the scenario otherwise keeps. Its users ask again as soon as they are answered, so faster sessions bring half as many prompts again.
The price missed that in two ways. A right draft pays only a tenth of it. And the copies were held up by their readers' downlinks, which a source does not count as its debt.

| `real-links`, seeds 1 to 20: no drafts are sold while | broken | near misses | copied, % | mean pace p50 / p99, ms | *pair*'s mean pace |
| --- | --- | --- | --- | --- | --- |
| there are none at all | 0 | 1 | 80 | 362 / 429 | |
| never | 7 | 38 | 47 | 246 / 359 | 96 / 133 |
| the uplink is 70% busy, and has 1 s of bulk waiting | 2 | 19 | 54 | 287 / 433 | |
| it is 70% busy | 0 | 5 | 64 | 340 / 453 | |
| it has 0.3 s of bulk waiting | 0 | 4 | 69 | 315 / 445 | |
| a quarter of its copies wait for it | 4 | 28 | 53 | 260 / 393 | |
| a quarter of its copies are filling, whichever end holds them up | 2 | 6 | 75 | 343 / 458 | 102 / 137 |
| 36% are | 0 | 7 | 72 | 327 / 472 | 99 / 137 |
| half are | 0 | 10 | 67 | 311 / 454 | 98 / 138 |

Busy links and short queues are everyday in the main job, so those rules would stop most of its drafts. What is kept is **one copy more than 30%**. On seeds 21 to 40 that broke nothing, with 12 near misses and a pace
of 329 / 464, against 2 and 360 / 437 without drafts. So drafts gain little there, and the slowest sessions lose.

Before that rule, the gate's cheap scenarios ran with drafts and without, on seeds 1 to 5. The other five broke nothing and refused nobody either way.

| without drafts; with them | broken | refused | `pace_p50`, ms | `pause_p99`, s |
| --- | --- | --- | --- | --- |
| `real-links` | 0; 2 | 0; 0 | 358; 252 | 1.0; 5.3 |
| `two-sites` | 4; 11 | 0; 0 | 291; 173 | 4.7; 5.9 |
| `friends` | 0; 1 | 0; 1 | 241; 156 | 4.3; 6.3 |
| `shared-cores` | 0; 1 | 0; 1 | 355; 251 | 3.9; 3.2 |
| `lan` | 0; 0 | 0; 0 | 95; 69 | 0.3; 3.4 |

`two-sites` had all eleven on seed 2, where a peer freezes 3 s after it has taken over a herd. `friends` refused a session just after a holder of its blocks had moved away. `cpus` was 1.7 times as fast.

## Following the bottleneck

None of these was kept. Commit 436426b713c946a8c096f90bfcdedf2f9a270ffc has their code. Each is alone, on the last row above.

| in *pair* | `pace_p50`, ms | `pace_p99`, ms | `pause_p99`, s | kB a token |
| --- | --- | --- | --- | --- |
| as it is | 96, 95 | 139, 126 | 1.1, 1.5 | 301, 266 |
| routes also pay for their rows' compute | 98, 94 | 140, 129 | 1.2, 1.1 | 307, 269 |
| drafts 2.5 times as dear | 103, 106 | 136, 130 | 1.1, 1.2 | 292, 257 |
| drafts down to a chance of 0.04 | 98, 96 | 137, 126 | 1.4, 1.6 | 305, 264 |
| a slow token makes migrations cheap, and not a slow trip | 97, 95 | 137, 128 | 1.2, 1.2 | 304, 267 |
| and it lowers the toll too | 99, 96 | 143, 129 | 1.8, 1.6 | 298, 263 |
| fewer standby pieces: no tap where 6% of the holders have the whole span, not 25% | 96, 96 | 141, 137 | **6.1, 4.7** | 281, 233 |
| a warm standby feeds its neighbour, in place of the tap | 100, 99 | 142, 134 | 1.4, 1.0 | 314, 275 |
| rows that are 15% smaller, as packing might make them | 94, 92 | 139, 133 | 1.1, 0.9 | 262, 231 |
| a drafter of 2 ms | 95, 92 | 131, 128 | 1.7, 1.0 | 301, 260 |

**With the budget, bytes no longer bound the slowest sessions.** Fewer of them buy the median more drafts, and the 99th percentile nothing. The slowest have the hardest texts, at 1.7 to 1.9 tokens a trip,
or a client that is far from a chain with room. They already send nearly every draft. What could help them is a second guess, or a drafter beside the chain.

## Faults

With `--drafts` the fuzzer failed 7 of seeds 0 to 2,999, none by a wrong token or a stuck session. Six of those fail without drafts too.

## The audit's long waits

Two drafting sessions of [the audit](audit.md) waited over 40 s at `replaying` 0, after several changes of route. The wrong guess was [a dropped confirmation](bugs/k1g-a-correction-confirms-a-forged-draft.md).
A session that lacks only a confirmation has every hop caught up, and so never says `replaying`. The audit's later logs point at the [uplink's estimate](thin-links.md).

`strangers/draft_storms.rs` deals a session's route a restart or a one-way or two-way outage about every 0.75 s, on far links, with a late client and lost messages. On seeds 0 to 999, the longest time with neither a token nor a new fault was
6.1 s with drafts and 7.3 s without. An earlier form of it had the same 25 longest waits in 300 seeds, with that bug and without.

## What drafts cost

*Before* is 9c49f2a1, and *after* is abdb6510.

### On one machine

The wrong guess was that a draft costs a row. No token waits for a guess, so a draft follows in a batch of its own. Between far peers that second pass is free. Where one machine does all of a trip, it takes a whole trip:
a wrong draft loses that, and a single right one gains nothing. So a run of drafts is now sent only if it pays for its pass (`pay_for_their_pass`). Where no machine does over half of a trip, every run does.

`scripts/measure-local-drafts.py --tokens 60` ran three swarms of SmolLM2-135M in turn, as dev builds on four cores that compilers also used. The noise is large: answers with no wrong row ranged from 0.78 to 1.5 times as fast.

| | prompts, peers | times as fast: median (range) | ms a token | ms of CPU a token | rows a token |
| --- | --- | --- | --- | --- | --- |
| no drafts | tuning, once; 4 | | 34.3 | 30.5 | 1 |
| lookup, before | | 1.01 (0.77 to 4.1) | 32.0 | 31.3 | 1.33 |
| lookup, nearly as after | | 1.02 (0.64 to 3.1) | 31.8 | 27.4 | 1.06 |
| no drafts | held out, three times; 12 | | 72.5 | 49.5 | 1 |
| lookup, before | | 1.11 (0.69 to 2.4) | 64.6 | 51.1 | 1.33 |
| **lookup, after** | | 1.02 (0.78 to 2.2) | 68.1 | 46.7 | 1.04 |

**The rule saves rows and CPU, and has shown no gain in pace.** In the second run the old rule was faster, perhaps because two passes at once take more of a crowded machine from other programs. An earlier single run had the old rule at 0.95.
A quiet machine, a larger model and several callers are not measured.

### A drafter that always misses

It had a quarter of a row computed for each token, for ever. Below a trust of 0.2 it was no longer asked, so its record faded until it was asked, and sent, again. Now it always makes one guess, which is not sent.

| simulated: pace p50 / p99 in ms, and rows a token | no drafts | `guesser = "wrong"`, before | after |
| --- | --- | --- | --- |
| `lan`, seed 1 | 94.5 / 111 | 98.1 / 116, 1.27 | 95.2 / 111, 1.06 |
| `lan`, 2 | 97.7 / 110 | 99.6 / 111, 1.27 | not run |
| `cpus`, 1 | 1,256 / 1,665 | 1,274 / 1,633, 1.31 | 1,268 / 1,601, 1.15 |
| `cpus`, 2 | not run | 1,239 / 1,551, 1.31 | not run |
| `friends`, 1 | 243 / 312 | 249 / 308, 1.26 | 240 / 289, 1.07 |
| `friends`, 2 | 238 / 274 | 242 / 278, 1.26 | 241 / 278, 1.07 |

It has not been run in the main job.

### The gate with drafts

`shared-cores` was plainly worse. Its clients stopped drafting at 8 ms of lag, but began to do without standbys at 0.6 ms, so drafts took the standbys' CPU. A session that has standbys now sends none while its client waits for a core.
That gives up most of the gain there. These seeds were used for tuning, and no others were run.

| `shared-cores`: no drafts | seeds | broken | refused | `pace_p50`, ms | `pace_p99`, ms |
| --- | --- | --- | --- | --- | --- |
| at all | 1 to 5 | 0 | 0 | 358, 312, 350, 351, 336 | 575, 428, 438, 477, 536 |
| over 8 ms of lag, as before | 1 to 5 | 0, 2, 7, 0, 1 | 0, 1, 0, 1, 1 | 287, 241, 249, 248, 267 | 625, 457, 805, 547, 713 |
| over 3 ms | 3, 5 | 0, 1 | 0, 1 | 254, 294 | 612, 697 |
| over 0.6 ms | 3, 5 | 0, 1 | 0 | 312, 324 | 477, 546 |
| **while contended, in a session with standbys** | 1 to 5 | 0 | 0 | 315, 308, 312, 294, 311 | 635, 423, 588, 482, 673 |

The same change stopped counting a client's own last draft as a busy uplink, which held a quick drafter's next guess back. Its gain was not measured alone.

Below, *after* lacks one last edit, by which drafts that meet other sessions' steps pay less for their pass. So does the last row above. Four seeds of `real-links` scored the same with it.

| `NAME:real`; `NAME:drafts` | build | seeds | broken | refused | `pace_p50` on seed 1, ms |
| --- | --- | --- | --- | --- | --- |
| `smoke` | before and after | 1 to 5 | 0; 0 | 0; 0 | 75; 65 |
| `return` | before and after | 1 to 5 | 0; 0 | 0; 0 | none scored; 99 |
| `real-links` | before and after | 1 to 5 | 0; 0 | 0; 0 | 359; 324 |
| `friends` | before | 1 to 5 | 0; 0 | 0; 0 | 243; 159 |
| `friends`, with drafts only | after | 1, 2 | 0 | 0 | 156 |
| `lan` | before | 1 to 3; 1 to 5 | 0; 0 | 0; 0 | 94; 69 |
| `lan` | after | 1 | 0; 0 | 0; 0 | 94; 69 |
| `cpus` | after | 1 | 0; 0 | 0; 0 | 1,256; 725 |
| `documents` | b8b3ca6f | 1 | 0; 0 | 0; 0 | 194; 146 |
| `lossy` | b8b3ca6f | 1 | 0; 0 | 0; 0 | 176; 114 |
| `agents`, with drafts only | b8b3ca6f | 1 | 1 | 0 | 72 |
| `holes`, with drafts only | b8b3ca6f | 1 | 0 | 6 | 331 |

Without drafts, on an earlier build, that seed of `agents` broke 2 and refused none, and that of `holes` broke 1 and refused 5. The sixth refusal is not traced. `partitions`, `liars` and `long-prompts` were not run.

## Not tried

Sending a lookup's drafts in their token's own message, which would spare the second pass; trees; a drafter at the first hop; sampling a trip's tokens on the client in one read of the head. A verified session has at most four drafts, which is its window.
