# Move rows before the loss

**Decision.** A hop that few others hold whole keeps a *tap*, the rows of one boundary inside its span, so that two standbys can each read the route itself.
A standby needs only memory for a *copy* of its inputs, and computes them if KV cache is spare. Its holder is drawn by lot, and a lost one is replaced at once.

## The problem

A rig holds 100,000 positions of its sessions. When it is lost they cannot cross a few uplinks in 10 s, however they are routed, and
[nothing that acts after the loss](bugs/w1-k8-herds.md) had helped. In `chats.toml` 45% of all breaks found no standby ready, for two reasons:

- It takes two desktops to replace a rig. The second read the first one's outputs, so it filled only as fast as the first had idle compute and uplink.
- A standby needed KV cache, which a full swarm lacks.

## What each part gains

Simulated with the real transport, on seeds that were not used for tuning. Counts are totals, and the rest are means over the seeds. *Rows* are those that a peer keeps, on average.
"Taps alone" is `--strategy cold_copies=false`, and "copies alone" is `--strategy taps=false`. Both draw lots. "Before" has the histories of 4fe21244.

| world | design | broken | waits over 2 / 5 / 10 s | `pause_p99`, s | `pace_p50`, ms | refused, % | kB a token | rows |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `chats` with 87 peers, 36 blocks and 500 sessions, seeds 11 to 14 | before | 30 | 995 / 489 / 33 | 10.1 | 305 | 7.8 | 698 | 43,000 |
| | copies alone | 31 | 872 / 298 / 27 | 9.0 | 305 | 4.7 | 532 | 52,000 |
| | taps alone | 4 | 599 / 82 / 0 | 5.6 | 284 | 3.2 | 498 | 76,000 |
| | **both** | 4 | 561 / 54 / 0 | 5.1 | 284 | 2.5 | 471 | 79,000 |
| `overload` with 87 peers, 36 blocks and 667 sessions, seeds 11 to 14 | before | 47 | 1,030 / 246 / 47 | 7.0 | 377 | 58.3 | 249 | 29,000 |
| | copies alone | 39 | 1,370 / 540 / 53 | 9.0 | 388 | 59.5 | 239 | 29,000 |
| | taps alone | 0 | 514 / 62 / 0 | 5.4 | 385 | 58.7 | 254 | 44,000 |
| | **both** | 0 | 450 / 30 / 0 | 4.2 | 382 | 59.1 | 253 | 44,000 |
| the main job with 132 peers, 36 blocks and 1,000 sessions, seeds 11 to 14 | before | 0 | 279 / 13 / 0 | 2.6 | 249 | 0 | 218 | 39,000 |
| | copies alone | 8 | 1,017 / 272 / 8 | 6.8 | 248 | 0 | 172 | 40,000 |
| | taps alone | 0 | 205 / 5 / 0 | 2.9 | 247 | 0 | 203 | 63,000 |
| | **both** | 0 | 168 / 6 / 0 | 2.5 | 247 | 0 | 203 | 63,000 |
| W1's `herd.toml`, seeds 51 to 58 | before | 126 | 123 / 118 / 102 | 60 | 66 | 0 | 46 | 11,000 |
| | copies alone | 128 | 128 / 121 / 106 | 60 | 66 | 0 | 47 | 14,000 |
| | taps alone, and **both** | 0 | 0 / 0 / 0 | 0.5 | 48 | 0 | 55 | 23,000 |

Taps bring most of the gain, and copies without them do harm. Cold copies take a further third to a half off the waits of over 5 s in full swarms.
The four that the small `chats` still breaks are its `refused_max`, once a seed. Peers keep 1.5 to 2.1 times the rows, within the same bound as before.
[docs/BENCHMARKS.md](../docs/BENCHMARKS.md) has the scenarios at full size.

## Who gets a copy

Each variant ran in the small `chats`, and is scored by its waits of over 5 s.

| variant | seeds 1 to 4 | seeds 1 to 6 |
| --- | --- | --- |
| lots by how much of the herd a holder could take | 86 | |
| **lots by a holder's speed and spare room** | 43 | 86 |
| the same, and peers warm copies until 90% full, not 75% | 78 | 95 |
| the same, and taps are chosen by the near holders | 60 | 169 |

A limit by the holder's uplink changed nothing.

## Wrong guesses

- **That a peer's memory for rows is claimed only by its live replicas.** Those of finished turns were not counted, so rigs took copies that they then evicted, 472 times.
- **That a hop's own speed says what its loss would cost.** A fast hop then seemed to need no standby. With the other holders' speed, W1's world went from 5 broken promises on 40 seeds to none.

## What is left

- **Copies fill slowly behind a full uplink.** They go last, and nothing keeps room for them. In the small full swarms a new one took 7 s in the median, and a tenth took over 46 s.
  16 to 28% of breaks found one still filling. On seed 3 of the small `overload`, which loses two rigs of the same blocks, drafts of this design broke 52 to 81 promises, where none broke before.
  This led to [one budget for each uplink](uplink-budget.md).
- **Two small scenarios pause longer, though they break no promise.** In `cpus`, `pause_p99` went from 13.7 s to between 19 and 23 on 16 seeds, with lots and without. In `lossy` it went from 1.5 to 2.5 s on three. Neither was traced.
- **With real processes behind very thin links,** a follow-up whose peer was lost between two turns waited up to 16 s for its first token, although it had copies ([audit](audit.md)). Not traced.
- **The main job's tail is about as it was.**
- A cold copy that is called on, and refused for want of KV cache, loses its inputs.
