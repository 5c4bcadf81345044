# The whole swarm shares its seams

**Decision.** A span's worth is multiplied by how many peers of any region and speed use each of its two ends, from 0.5 for none towards 1.5 (`placement/seams.rs`).
A faster neighbour counts as little as a slower one.

## The problem

Between 3971e88f and 9d86995d, `chats.toml` got worse on seed 1: from 1.37 to 1.89 MB a token, from 9.1 to 18.1 s at `first_token_p99`, and from 90 to 85% of hops with a current copy. Pace went from 336 / 558 to 382 / 719 ms.

All runs here are simulated, with the real transport and no drafts. *Small* is `chats` with 87 peers in two regions, 36 blocks and 500 conversations.

| *small*, seed 2 | kB a token | copied, % | `pause_p99`, s |
| --- | --- | --- | --- |
| 3971e88f | 439 | 88.7 | 4.7 |
| that with the uplink's budget | 402 | 91.4 | 3.1 |
| 9d86995d | 456 | 86.9 | 5.9 |
| that without the toll | 452 | 86.8 | 5.5 |
| without a newcomer's margin for its first chain | 453 | 87.5 | 4.8 |
| without the count of places | 456 | 86.9 | 5.9 |
| without idle replicas across turns | 461 | 86.3 | 4.6 |
| **with the old placement** | 407 | 90.7 | 3.4 |

[The fixed grid](seams.md) had given every region the same seams, and [loose ends](loose-ends.md) did not. A hop that few others hold whole needs a tap, which doubles its rows, and often two copies.
That was so for 1 to 9% of desktops' hops on the grid, and for 16 to 33% after it. At full size it was so for 45 of about 420 desktops' spans, and then for 207.
Conversations fill the memory for rows, so copies were refused or evicted, and sent again. On seed 3, 1,440 new standbys were refused in 100 s, against 420.

## Options

| *small*, seeds 2 / 3 / 4 | kB a token | copied, % | refused |
| --- | --- | --- | --- |
| 9d86995d | 456 / 503 / 528 | 87 / 85 / 86 | 0 / 0 / 6 |
| the old placement | 407 / 456 / 571 | 91 / 88 / 86 | 0 / 0 / 68 |
| a faster neighbour counts as little as a slower | 462 / 535 | 86 / 81 | 0 / 2 |
| a span is worth more if it holds half of a faster neighbour's | 441 / 503 | 88 / 88 | 0 / 22 |
| both, on seed 3 | 536 | 84 | 21 |
| the same, and no tap where three peers hold the hop whole | 476 | 87 | 12 |
| the decision, with its factor squared | 410 / 466 / 473 | 88 / 83 / 86 | 0 / 1 / 0 |
| **the decision**, on seed 2 | 465 | 83 | 0 |

On seed 11, which was not used for tuning, the decision took 570 kB to 486, copies from 80 to 88%, and `first_token_p99` from 8.8 to 6.1 s. Pace went from 281 / 581 to 292 / 533 ms, and `pause_p99` from 4.5 to 5.0 s. Neither run broke a promise.

| `agents.toml`, seeds 5401 to 5403 | broken | `pace_p50`, ms | `pause_p99`, s |
| --- | --- | --- | --- |
| 9d86995d | 1 / 1 / 0 | 96 / 105 / 96 | 2.6 / 3.9 / 0.8 |
| the old placement | 0 / 3 / 0 | 110 / 131 / 109 | 9.8 / 9.8 / 2.4 |
| that with uplinks in its weights | 3 / 0 | 119 / 119 | 18.7 / 3.6 |
| **the decision** | 0 / 0 / 0 | 93 / 105 / 103 | 2.1 / 0.7 / 6.4 |

In six idle worlds of 140 peers, a throwaway model routed sessions through what the real code had placed. 33% of desktops' hops needed a tap before, 10% with the decision, and 8% with the squared factor or the grid.
The plain factor was chosen since those are close, and only it had run in `agents`.

## Wrong guesses

- **That desktops shunned the rigs whose copies they should hold.** They did, but mending only that gained nothing. The change of weights stays because every run of the factor had it, and it takes a rule out.
- **That replays were priced too low.** At three times the weight for follow-ups and migrations, seed 2 had 431 kB, and a median pace of 300 against 286. Sparing a follow-up the toll for its own peers' debts changed nothing.

## What is left

- **Seeds differ as much as designs do**, since each design redraws the placement. The decision gained on one seed of two, and the squared factor on three of three, so that may be the better one. No run here was of the loaded scenario at full size.
- **Most copies are still made anew in each turn.** A warm standby has forgotten its inputs, so an eviction for KV cache loses the copy too. And each hop that a session changes needs new ones.
