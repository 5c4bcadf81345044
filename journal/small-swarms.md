# Where a block has a handful of holders

**Decision.** A small swarm evens out its blocks' KV cache before any session needs it, and standbys may compute in the reserve. At a
tenth of the main job's counts, that nearly ended refusals, but not waits of over 10 s. **Refusals [came back](bugs/w2-k9-reserve-refuses.md) with the reserve for replays,** and the figures here are from before it.

| 10 + 42 + 18 peers, 3 + 297 clients, 200 sessions, `tail_s=60` | broken promises, by seed | refused, % |
| --- | --- | --- |
| 4600bb0, seeds 1 to 4 and 11 | 17, 83, 30, 79, 49 | 18, 15, 2, 27, 22 |
| 8112bb2, fresh seeds 21 to 25 | 0, 59, 5, 6, 0 | 0 on all |
| the same, if one rig vanishes instead of three of the ten | 0, 45, 2, 0, 0 | 0, 1, 0, 0, 0 |

Other changes lie between those commits too. On seeds 1, 4 and 11, with no others, the count went from 17, 79 and 49 to 5, 20 and 1.

## Causes

- **Thin blocks.** Peers that join together choose badly, and only a busy swarm moved them, when few were idle. Without its largest holder, the
  thinnest block had 131 k positions at the start (mean of ten seeds), for a demand of 110 to 140 k. A block now counts as short if it would
  have under 85% of the mean. That gives 195 k, for nine more moves among 70 peers. Applying it only to peers that join changed nothing.
- **Cold standbys.** A standby was admitted until 75% of the cache was claimed, but computed only outside the reserve, which is up to 35% here.

What is left: a rig carries up to 150 of the 200 sessions, and two desktops in a row replace it. The first feeds the second's standbys
from an uplink that is nearly full, so those lag.

| tried, on seeds 21 to 25 | broken promises in all |
| --- | --- |
| nothing more | 70 |
| a standby's price counts its peer's uplink | 60 |
| a holder that is larger than the others keeps a larger reserve; two sizes | 87, 90 |

Single seeds swing by more than that, so none was kept.

## The other small scenarios

`relay lab run scenarios/NAME.toml --simulate --set seed=N` at 5fa5610: medians of seeds 21 to 25, with the target in brackets. No promise was broken.

| | `pace_p99`, in idle chains | `pause_p99`, s | `first_token_p99`, s |
| --- | --- | --- | --- |
| `documents` | 3.5 (2.5) | 2.4 (1) | 52 (40) |
| `cpus` | 1.66 (1.5) | 26 (5) | 115 (110) |
| `friends` | 1.57 (1.5) | 2.6 (3) | 26 (25) |
| `lan` | 2.5 (1.7) | 0.5 (1) | 4.1 (3.2) |

**`cpus`.** Most pauses of over 20 s follow two losses within 45 s, the standby's and then the hop's, or come before the first standby has
filled. A second standby for each slow hop cut `pause_p99` from 30 to 9 s on seeds 1 to 5. On nine fresh seeds there were 26 such pauses with it and without,
and cost 3 to 4% of the pace, so it was removed. A user in such a replay now sees its progress and an estimate.

**`friends`.** On a seed with a hole of over 20 s, one newcomer may be refused, which the scenario does not allow. A client cannot tell this
world from one in which a first token must come within 30 s.

**`lan`.** The guess that sessions form one convoy while stages idle was wrong. A token spends 76 ms in four batches and 35 ms waiting for
the batch before, so every stage is nearly always busy. For each decode step, a peer also computes almost five rows of prefills and standbys. Even
batches in perfect step would take about 85 ms, and the target is 87.

| seed 1, 100 s, no faults | pace p50, ms | `first_token_p99`, s |
| --- | --- | --- |
| as it is | 114 | 3.0 |
| bulk only in batches without steps | 98 | 5.4 |
| no standbys | 96 | 3.8 |

## Before the control plane was rebuilt

Commit 30e4102 holds the code that is described from here on. [control-plane.md](control-plane.md) replaced its queue estimate and its headroom.

**Problem.** Two small variants of `lanternfish.toml` broke promises: the one with no latency refused 2 of 43 sessions
([levers](levers.md)), and the one with 70 peers had over a hundred waits of more than 10 s ([cells](cells.md)). Each
holder's room and lines were logged, and each block's cache was summed from the history.

### No latency: refused for copies

A rig with 66 of the 100 sessions froze, which left block 84 to three desktops and a laptop. They had 224 k positions for
90 k, so cache was not short. For 12 s they served repairs, and rightly kept newcomers out. But each repair leaves a copy
for its client, and those were booked as 12 to 23 s of line for a newcomer, who puts up with 8. A prompt passes copies.
They now count for 4 s at most, or for as long as the real line (`peer/backlog.rs`).

| `rtt_ms` all 0; 13 + 52 + 22 peers, 100 sessions, `measure_s=60`, `tail_s=60`; seeds 1 to 5 | refused | waits of over 10 s |
| --- | --- | --- |
| before | 2, 0, 0, 0, 0 | 0, 0, 0, 2, 0 |
| after | 0 on all | 0, 0, 0, 2, 0 |

Seed 4's two come when the three busiest of 13 rigs vanish at once.

### 70 peers: no room for the loss of a rig

200 sessions want 156 k positions in each block, and the mean block had 400 k. But blocks had from 128 k to 768 k, and
idle peers stayed where there was plenty. Placement counted holders, not cache, and its liking for chains within a region
outweighed even that. And peers kept 15% back, where one rig is 30 to 60% of a block.

- **Placement follows shortage** (`supply.rs`). A block is short when the sessions would fill over 55% of what its largest
  holder would leave. The fewer sessions a peer has, the more that draws it.
- **Three holders or more keep back the share of the largest**, up to 35% (`peer/headroom.rs`). So newcomers are refused
  at the point from which one loss would starve the others. Two holders would have to stay half empty, and do not.

Simulated, 10 + 42 + 18 peers, 3 + 297 clients, 200 sessions; sums and means of seeds 1 to 5. A refused slot asks again
every 5 s, so refusals overstate the loss. Single seeds swing by a factor of several.

| | waits of over 10 s | refusals | tokens/s |
| --- | --- | --- | --- |
| before | 320 | 612 | 371 |
| `place_by_region=false` | 287 | 234 | 326 |
| shortage, from 70% and at a quarter of the weight | 213 | 261 | 386 |
| shortage alone | 183 | 158 | 393 |
| shortage at four times the weight | 302 | 84 | 378 |
| shortage and headroom | 65 | 829 | 379 |
| the same as landed, with other changes since | 110 | 974 | 372 |

**What is left.** This world still breaks the 10 s on four seeds of five. The scenario takes the three busiest peers at once,
which is 3 of 10 rigs, and a rig's 130 sessions fall to three desktops. Their replays are about 130 x 600 rows x 1.3 ms =
100 s of one desktop's uplink, less what standbys have. No such wait has over 10 s outside a `capacity` notice, and no newcomer
passed one, which is all that `capacity_stalls` asks. Limiting a rig's sessions by its fellow holders' uplinks was not tried.

### Wrong guesses

- **That shortage could count in a swarm of any size.** In the main job blocks are half full, so idle laptops chased small
  differences: 108 moves against 28. It now counts only where one holder has 15% of a block.
- **That a replacement which answers late is dead.** In a test with one session and cold recovery, two senders overran its
  downlink, questions waited behind the rows, and it was dropped twice: a pause of 16 s for a replay of 4. A hop that is
  replaying now gets twice its last answer's delay on top, up to 1.5 s.

The main job (`tail_s=30`, seed 1, single runs) gave 312 / 370 ms at 4d647ec. With this and others' changes since, three
drafts gave 312 to 316 / 354 to 374. Their `first_token_p99` was 7.3 to 8.2 s against 6.3.
