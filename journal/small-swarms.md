# Where a block has a handful of holders

> **Partly superseded** by [control-plane.md](control-plane.md): the queue estimate and the headroom were replaced; placement by cache stays.
> Commit 30e4102 holds the code that is described and measured here.

**Problem.** Two small variants of `lanternfish.toml` broke promises: the one with no latency refused 2 of 43 sessions
([levers](levers.md)), and the one with 70 peers had over a hundred waits of more than 10 s ([cells](cells.md)). Each
holder's room and lines were logged, and each block's cache was summed from the history.

## No latency: refused for copies

A rig with 66 of the 100 sessions froze, which left block 84 to three desktops and a laptop. They had 224 k positions for
90 k, so cache was not short. For 12 s they served repairs, and rightly kept newcomers out. But each repair leaves a copy
for its client, and those were booked as 12 to 23 s of line for a newcomer, who puts up with 8. A prompt passes copies.
They now count for 4 s at most, or for as long as the real line (`peer/backlog.rs`).

| `rtt_ms` all 0; 13 + 52 + 22 peers, 100 sessions, `measure_s=60`, `tail_s=60`; seeds 1 to 5 | refused | waits of over 10 s |
| --- | --- | --- |
| before | 2, 0, 0, 0, 0 | 0, 0, 0, 2, 0 |
| after | 0 on all | 0, 0, 0, 2, 0 |

Seed 4's two come when the three busiest of 13 rigs vanish at once.

## 70 peers: no room for the loss of a rig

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

## Wrong guesses

- **That shortage could count in a swarm of any size.** In the main job blocks are half full, so idle laptops chased small
  differences: 108 moves against 28. It now counts only where one holder has 15% of a block.
- **That a replacement which answers late is dead.** In a test with one session and cold recovery, two senders overran its
  downlink, questions waited behind the rows, and it was dropped twice: a pause of 16 s for a replay of 4. A hop that is
  replaying now gets twice its last answer's delay on top, up to 1.5 s.

The main job (`tail_s=30`, seed 1, single runs) gave 312 / 370 ms at 4d647ec. With this and others' changes since, three
drafts gave 312 to 316 / 354 to 374. Their `first_token_p99` was 7.3 to 8.2 s against 6.3.
