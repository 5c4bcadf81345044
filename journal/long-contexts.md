# Keep a long context covered

**Decision.** A hop whose cold copy would take over 2 s gets *ready* copies, or else a chain of warm standbys. No replica is given up before its successor is ready, nor at a refusal or the end of a turn.
Routes pay for an uplink that could not send their history in the time of a repair.

## The problem

In `agents.toml` a conversation has 32,000 to 60,000 positions. One hop of 40,000 takes 10 s to compute, 9 s to cross fibre and 75 s to cross cable. So only a standby that is warm at the loss resumes within 10 s.
Seed 1 broke 15 promises, all long waits. A log of each break's standbys, and of each replica that was dropped, showed these causes.

| cause | change |
| --- | --- |
| The lottery weighed holders by speed, and put up with 8 s. Fast peers are full, so their copies stayed cold. | Only holders with room to compute take part, weighed by that room, and such copies may fill 85% of a cache. A copy that is left cold is replaced. |
| A standby whose peer was frozen or slow for a moment was dropped for an empty one. | The old one stays, idle, until the new one is ready, also across turns. |
| A follow-up that was refused, or turned down as late, forgot or freed its KV cache on that peer. | It keeps that, for a standby or for its next try. |
| A standby that read another was dropped at each turn's end, and its chain was drawn anew at each review until it was warm. | It carries over, still tied to its feeder. |
| A fifth of all hops were on cable, often for a gain of a few ms. Copies behind them took minutes to fill. | A hop pays for the time beyond 8 s that its history would take, once in 500 tokens. A hop on cable draws a standby on fibre, and then moves there. |
| Some blocks had three or four holders on fibre, where the mean is 6.4, and spans of 6 and 12 did not line up. | [Placement](placement.md) weighs neighbours by their throughput, and lays spans end to end. |

## On fresh seeds

Simulated with the real transport, on seeds 5401 to 5403, which were named beforehand. No run refused a session.

| | broken promises | follow-up's first token, median, s | tokens a second, median |
| --- | --- | --- | --- |
| 4fe21244 | 3, 9, 4 | 2.2, 2.5, 1.7 | 9.9, 9.5, 10.4 |
| all but placement | 3, 7, 1 | 2.0, 2.0, 1.3 | 10.0, 9.8, 10.0 |
| **all** | 0, 2, 0 | 1.4, 1.4, 1.2 | 11.4, 10.7, 11.4 |
| the same with replayed drafts, on 5401 alone | 2 | 1.4 | 18.4 |
| all, beside the later changes to placement, repairs, cuts and thin links | 2, 1, 0 | 1.3, 1.3, 1.1 | 11.3, 11.0, 11.3 |

Here and below, the figures are over all sessions, scored or not. The two that are left in the third row are waits of 11 s for a frozen hop.

## What each part gains

Seeds 1 and 3, all with the new placement. Broken promises come a few at a time, so the better guide is the share of hops that are *exposed*: by the client's last word, some block of theirs has no other replica with 70% of the context.

| | exposed, % | hops on cable, % | near misses | broken |
| --- | --- | --- | --- | --- |
| placement alone | 23.1 | 21 | 17 | 5 |
| **all** | 6.0 | 7 | 8 | 1 |
| old and refused replicas are not kept | 11.7 | 10 | 14 | 7 |
| no warm chains before cold copies, and none across turns | 8.7 | 7 | 11 | 7 |
| no price for history | 8.3 | 20 | 16 | 8 |
| taps ignore room, and warm copies fill only 75% | 7.7 | 8 | 7 | 1 |
| lots ignore uplinks | 6.8 | 12 | 5 | 1 |

In these runs half of a copy had to fit within 75%, which comes to about 85% here.

Elsewhere, without the new placement on either side: one region of the main job with 58 peers has the same scores to the last digit, and `long-prompts` at that size and the small `chats` keep their promises and their pace, on one seed each.
In `documents`, seeds 11 to 17, pace went from 204 / 382 ms to 196 / 394 at the median and the 99th percentile, and waits over 5 s from 13 to 9.

## What failed

| tried | result |
| --- | --- |
| standbys prefer fibre | 12 broken promises against 4, on seeds 1 and 2. Routes want that room, and evict them |
| a new hop pays for the standbys that it would evict | 5.0% exposed against 6.0, and 2 broken against 1: too little to tell |
| a peer with long standbys counts as busy, and so seldom moves | 6.0% against 6.4. With the new placement few move anyway |

The check for a late start was the first suspect. It turned down about one long replica a run, where peers refused some thirty.

## A hundred agents

On three times the peers, seed 5401. That is five times the agents, and their routes alone need about all the KV cache that is on fibre.

| | plain | with replayed drafts | target |
| --- | --- | --- | --- |
| broken promises | 18 | 23 | 0 |
| tokens a second: median, slowest 1% | 9.4, 5.4 | 14.5, 5.7 | 12, 7 |
| a follow-up's first token, s | 2.1, 23.6 | 2.8, 31.1 | 1.5, 5 |
| a cold first token, s: median, longest | 21, 79 | 21, 67 | 30 |
| `pause_p99`, s | 12.5 | 12.3 | 2 |
| refused | 0 | 0 | under 0.1% |

These were not traced.

## What is left

- **A conversation is exposed for its first 15 s or so**, while its copies follow its prompt up the same links, and again after each failover. Two losses in a row break the promise.
- **Peers admit a conversation at its first length.** It grows by half, so full ones shed follow-ups to their standbys.
- **Plans look only to the end of the turn**, so a chain that repairs have split is never rebuilt.
- **Nothing is filled between turns**, which is about an eighth of the time.
