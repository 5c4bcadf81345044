# Why the slowest sessions ran far away

**Decision.** An uplink's toll counts only the steps that a row delays, which are about 0.3 of its rows. A step at a busy peer is predicted to take 1.3 batches, and not 1.5.

## The problem

With [the uplink's budget](uplink-budget.md) and [loose ends](loose-ends.md), the gate's mean `pace_p99` for the main job rose from 327 ms to 341, while the median stayed where it was.

On seed 1, with ideal links and `tail_s=60`, 22 of the 26 slowest sessions ran in Asia, where neighbours are 40 ms apart. They took about 338 ms a token for their whole lives, while Europe had room at 289.
Without the sessions that ever touched Asia, the 99th percentile was 316. The planner had sent them there, and kept them there, for two reasons:

- **The toll** charged a session for all the rows that its own would delay. Most of those are copies', for which nobody waits. An idle region has no toll, which made up for 50 ms of distance.
- **Busy chains were predicted about 7% too slow**, in a sample of plans. The prediction was older than [the interruptions](interruptions.md) that let a late step catch up.

## What was tried

Commit 73024e5162fde55cf05a12c2ac215fe4664ce981 has all of these behind switches. That seed again, one run each:

| | pace p50 / p99, ms | kB a token | copied, % |
| --- | --- | --- | --- |
| before | 285 / 336 | 605 | 90 |
| **0.3 of the toll** | 284 / 324 | 598 | 91 |
| a keener flight: a session compares itself with the whole swarm, and the slower it is, the smaller a gain moves it | 292 / 330 | 666 | 87 |
| that, and a slow session pays less toll | 292 / 323 | 645 | 87 |

**The wrong guess was that slow sessions should flee.** Their migrations cost everybody 7 ms, and others took their places. It is cheaper not to send them.

Small worlds of two regions were of no use: nine variants of tolls, noise and margins showed no gain that two seeds could tell from chance.

## Each alone

Seeds 41 to 43 were new. These runs have the real transport, `measure_s=105` and `tail_s=45`, and the placement from before [shared seams](shared-seams.md). Nothing broke, and nobody was refused.

| without drafts | `pace_p50`, ms | `pace_p99`, ms | its mean | `pause_p99`, s | `first_token_p99`, s |
| --- | --- | --- | --- | --- | --- |
| before | 289, 288, 285 | 321, 323, 320 | 321.4 | 2.4, 2.6, 2.1 | 5.3, 6.2, 6.2 |
| the toll | 290, 284, 283 | 318, 315, 311 | 314.8 | 2.3, 2.5, 1.9 | 5.9, 6.8, 8.6 |
| the batches | 288, 285, 284 | 323, 314, 315 | 317.4 | 2.4, 2.0, 1.9 | 6.2, 6.4, 6.9 |
| **both** | 289, 287, 284 | 317, 318, 313 | 315.7 | 2.3, 2.7, 2.0 | 5.9, 5.9, 7.1 |
| both, on the fixed grid of seams | 292, 289, 288 | 323, 316, 308 | 315.8 | 2.6, 1.8, 1.9 | 5.8, 5.8, 5.2 |

| with replayed drafts | `pace_p50`, ms | `pace_p99`, ms | its mean | `pause_p99`, s | `first_token_p99`, s |
| --- | --- | --- | --- | --- | --- |
| before | 192, 193, 187 | 267, 264, 268 | 266.3 | 3.0, 2.9, 2.4 | 7.9, 8.1, 5.9 |
| **both** | 207, 196, 200 | 257, 255, 252 | 254.8 | 3.4, 2.8, 3.0 | 5.8, 6.6, 9.8 |

The two gains do not add up. **With drafts the median pays 10 ms for the tail's 11.** The tail is the job's number, so the change stays. So short a run cuts young sessions off, which raises every `pace_p99` here.

The toll was made for thin uplinks, and still serves there. In one region with rigs of 250 Mbit/s, on seeds 1 to 5, the mean pace went from 152 / 173 to 152 / 174, and `pause_p99` from 2.0 s to 1.2.

The same trial ran `chats.toml` for 375 s with both changes. Its `pace_p99` was 543, 495 and 561 with loose ends, and 475, 458 and 470 on the fixed grid. So loose ends did cost conversations 14% at full size.

## In the gate

With shared seams and [the mends of the last waits](last-waits.md) too, the mean fell from 340.6 ms to 327.7, and `chats` from 719 to 534. With drafts, seed 1 got worse: from 198 / 246 to 204 / 253.
So did `agents`, from 2 long waits to 5, and `long-prompts`, from none to 2. Those were not traced.

The new placement gave seed 2 of the distant world in `simulation/scale.rs` a chain that takes 4.42 s when idle. Its slower tokens are therefore owed notices, which that test had forbidden.
It now allows those in such a world alone, and a world that is a tenth slower still allows none.
