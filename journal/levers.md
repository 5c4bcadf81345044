# What each lever of pace is worth

> **Superseded** by [control-plane.md](control-plane.md), which rebuilt the control plane. File names and `--strategy` keys below are the old ones.
> Commit 30e4102 holds the code that is described and measured here.

`relay lab run scenarios/lanternfish.toml --out DIR --simulate --strategy KEY=VALUE`, seed 1, at 8ed4fbb. Each row takes
one lever away. The idle chain is 293 ms. Like runs differ by about 5 ms at p50 and 15 at p99.

| without | p50 | `pace_p99` | `pause_p99` | refused | promises |
| --- | --- | --- | --- | --- | --- |
| nothing | 318 | 369 | 4.2 s | 0 | kept |
| batching (`batching=false`) | 1,351 | 2,532 | 11.8 s | 63% | broken |
| small chunks behind steps (`chunking=false`) | 951 | 1,627 | 12.6 s | 98% | broken |
| relaying (`path=client`) | 434 | 1,577 | 4.9 s | 2.3% | broken |
| routing by distance (`route_by_distance=false`) | 679 | 886 | 4.6 s | 0 | kept |
| moves (`moves=false`) | 325 | 529 | 5.9 s | 0 | kept |
| the ring (`path=relay`) | 331 | 524 | 4.0 s | 0 | kept |
| placement by region (`place_by_region=false`; at 4e4c3aa) | 353 | 442 | 4.1 s | 0 | kept |
| routing by load (`route_by_load=false`) | 327 | 381 | 3.8 s | 0 | kept |
| races (`races=false`) | 320 | 369 | 4.5 s | 0 | kept |
| standbys (`recovery=striped`) | 314 | 370 | 4.9 s | 0 | kept |

Chunking was the surprise: the rough model did not rank it, and without it nothing works. Routing by load is the other
way round. Once peers refuse what they cannot take soon (`bursts.md`), prices add little.

Seams, and moves for those who are behind, came later: `seams.md` and `pace.md` have what they are worth. At 25a713a the
whole gives 309 / 349 and 2.4 s; without moves 322 / 592; and without races, alarms and second replays 314 / 370, 3.4 s
and one wait of over 10 s. `chunking=false` has since been made to queue no more than a second of bulk.

A mean token is then 110 ms of compute, 50 of waiting for a batch, 17 on uplinks, 124 of distance and 6 of repair. The
slowest 1% have chains of desktops, or one hop in another region.

Not tried: letting a step leave a batch when its own blocks are done. It should save a few ms, for one more timer a
batch, which the runs as processes have no CPU to spare for.

## Other worlds

`lanternfish.toml` with `--set`, seed 1, at 25a713a. Nothing was tuned on them.

| world | settings | idle chain | p50 | `pace_p99` | promises |
| --- | --- | --- | --- | --- | --- |
| nearly idle | `load.open_sessions=20` | 293 | 179 (0.61x) | 199 (0.68x) | kept |
| other geography | `network.rtt_ms=[[50,110,160,260],[110,8,90,180],[160,90,70,120],[260,180,120,30]]` | 433 | 409 (0.94x) | 542 (1.25x) | kept |
| half the depth | `model.blocks=48`, 52 + 210 + 88 peers, 1,200 sessions | 154 | 156 (1.01x) | 193 (1.25x) | kept |
| slow rigs, quick laptops | rigs `step_ms=2`, `position_ms=0.1`; desktops `up_mbit=200`; laptops `step_ms=1`, `up_mbit=100` | 296 | 385 (1.30x) | 535 (1.81x) | kept |
| long prompts, short answers | median 512, most 2,048; 100 to 400 tokens; 800 sessions | 293 | 334 (1.14x) | 488 (1.67x) | kept |
| 1 ms everywhere | 26 + 105 + 44 peers, 250 sessions | 138 | 171 (1.24x) | 186 (1.35x) | kept |
| no latency | `rtt_ms` all 0; 13 + 52 + 22 peers, 100 sessions; 60 s measured, 60 s tail | 132 | 177 (1.34x) | 213 (1.61x) | **3 of 43 refused** |

The targets hold where distance is half of a token, since choosing short hops hides the waiting for batches. Without
distance, that waiting is all there is above the idle chain. With slow rigs the desktops are full, and the slowest
sessions have only rigs left. In the smallest world a block has seven holders. The refusals there came from the rule
by which a newcomer gives up early (`overload.md`), or so it seemed: with that eased, at 0bce2f2, two were still refused.
There was room: [small swarms](small-swarms.md) has the cause and the fix.

## Load

`load.csv`, [drawn](load.svg) by `scripts/plot-load.py`, has `--set load.open_sessions=N` at 25a713a. The first refusals come at 2,500
sessions, a little sooner than at 794a396, since a crowded swarm now keeps more back for repairs. A refused slot asks
again every 5 s, so the share refused rises steeply.
