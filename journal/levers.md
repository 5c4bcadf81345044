# What each lever of pace is worth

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

A mean token is now 112 ms of compute, 47 of waiting for a batch, 18 on uplinks, 136 of distance and 8 of repair. The
slowest 1% differ mostly in distance, about 200 ms: they were repaired through another region, and their own had no
room to take them back.

Not tried: letting a step leave a batch when its own blocks are done. It should save about 10 ms, for one more timer a
batch, which the runs as processes have no CPU to spare for.

## Other worlds

`lanternfish.toml` with `--set`, seed 1, at 794a396; the last two at b7e7b67. Nothing was tuned on them.

| world | settings | idle chain | p50 | `pace_p99` | promises |
| --- | --- | --- | --- | --- | --- |
| nearly idle | `load.open_sessions=20` | 293 | 185 (0.63x) | 205 (0.70x) | kept |
| other geography | `network.rtt_ms=[[50,110,160,260],[110,8,90,180],[160,90,70,120],[260,180,120,30]]` | 433 | 443 (1.02x) | 586 (1.35x) | kept |
| half the depth | `model.blocks=48`, 52 + 210 + 88 peers, 1,200 sessions | 153 | 157 (1.02x) | 195 (1.27x) | kept |
| slow rigs, quick laptops | rigs `step_ms=2`, `position_ms=0.1`; desktops `up_mbit=200`; laptops `step_ms=1`, `up_mbit=100` | 296 | 406 (1.37x) | 506 (1.71x) | one wait of 15 s |
| long prompts, short answers | median 512, most 2,048; 100 to 400 tokens; 800 sessions | 293 | 345 (1.18x) | 506 (1.73x) | kept |
| 1 ms everywhere | 26 + 105 + 44 peers, 250 sessions | 138 | 175 (1.27x) | 207 (1.50x) | kept |
| no latency | `rtt_ms` all 0; 13 + 52 + 22 peers, 100 sessions; 60 s measured, 60 s tail | 131 | 183 (1.39x) | 233 (1.77x) | 12 waits of over 10 s |

The targets hold where distance is half of a token, since choosing short hops hides the waiting for batches. Without
distance, that waiting is all there is above the idle chain. In the smallest world the sessions crowd onto two chains of
rigs, and when one freezes its blocks have six other holders for all of them. With seams and primed standbys two such
waits are left, of 10.2 and 10.4 s. That rig carried 65 of the 100 sessions, whose inputs at one boundary are 5.2 Gbit,
and the only other holders of its blocks 65 and 66 were three desktops and a laptop, with 340 Mbit/s of uplink among
them. The simulator is also very slow with no latency, as its shards cannot run ahead of each other.

## Load

`load.csv`, drawn by `scripts/plot-load.py`, has `--set load.open_sessions=N` at 794a396. The swarm takes between 2,500 and
3,000 sessions before it refuses any. A refused slot asks again every 5 s, so the share refused rises steeply.
