# A wait for a core must not pass for a peer's speed

**Decision.** A peer times its batches by the worker's own clock, which its driver reports (`Machine::on_worked`). It no longer times them from its event loop and subtracts its mean lag.
The simulator can make every node wait for a core (`network.core_wait_ms`), and then shows what full machines did.

## The problem

Three times the main job on 35 machines broke 75 promises. The machines were 92% busy, a token cost 13 ms of CPU, a session had 26 routes, and peers moved 684 times in 180 s, where the simulator's moved 107 times.
700 processes moved 200 to 310 times. Nobody knew which was cause and which effect.

The simulator could make timers late, but the end of a batch and every message still came on time. With `core_wait_ms`, whatever wakes a node waits with it for a core.
A mean of 8 ms has a 99th percentile of about 70 ms, which is what the machines' timers had.

## Cause and effect

1. A step through eight blocks takes 8 ms, and the event loop hears of its end some ms late, by chance. The mean lag was subtracted, which leaves all of the chance. One timing can change the estimate fourfold.
   At a mean wait of 8 ms, desktops that take 1.05 ms a block said anything from 0.3 to 2.0. As processes on five cores they said 0.5 to 1.2.
2. Placement counts another peer as kin by the eighth power of the ratio of their speeds. So a peer's kin kept changing, and idle peers kept moving to the gaps among them.
3. A peer whose speed seems to have doubled tells all its clients. They plan again, find a chain that seems better, and replay their sessions to it.
4. The replays take CPU, which lengthens the waits.

So lag is the cause, and the moves are a symptom. **The migrations are what feeds back.** Small shards made it no worse.

## Figures

The main job with 88 peers, 48 blocks and 100 sessions, for 50 s, with the real transport and no event. Seed 1, one run each. Pairs are before and after.

| mean wait, ms | moves | routes for 1,000 tokens | messages a token | kB a token | `pace_p99`, ms |
| --- | --- | --- | --- | --- | --- |
| 0 | 0, 0 | 5.6, 5.2 | 14.0, 13.9 | 261, 267 | 156, 151 |
| 3 | 21, **0** | 60, **7.0** | 22.8, **14.6** | 363, 237 | 199, 194 |
| 8 | 22, **0** | 83, **9.1** | 35.1, **17.2** | 577, 215 | 356, 293 |
| 8, with `shard_size=60` | 11, **0** | 77, **9.1** | 35.3, **20.6** | 509, 222 | 392, 333 |

After the change no peer moved at waits of 30 and 100 ms either. In the test's world of 59 peers, on seeds 1 to 3, waits of 3 and 8 ms brought 6 to 13 moves before, and none after.
Some rise in the figures for a token remains, since gossip and each session's first route are shared among fewer tokens.

Under the lab's edge a batch counts as the time that its emulated hardware takes. Real work that overruns that is the lab's lateness, and is recorded as such.
A real worker that loses its core is really slower, and that still counts.

## As 700 processes

`relay lab run scenarios/lanternfish.toml --out run --settle-s 30 --set tail_s=60 --set seed=N`, for 9101 to 9103, with release builds in turn on 32 virtual cores of an AMD EPYC. **All six runs kept every promise.**

| | 4fe21244 | 5955b097 |
| --- | --- | --- |
| moves | 465, 324, 316 | **71, 82, 77** |
| of those, after the first 60 s | 406, 254, 254 | **35, 34, 31** |
| CPU a token, ms | 6.67, 6.03, 6.05 | **5.72, 5.53, 5.41** |
| routes for 1,000 tokens | 11.1, 9.6, 9.5 | 8.8, 9.2, 8.4 |
| `pace_p99`, ms | 402, 369, 369 | 356, 340, 340 |
| `pause_p99`, s | 3.4, 3.3, 3.4 | 3.1, 2.5, 2.6 |
| timers late, p99, ms | 76, 42, 41 | 32, 17, 17 |
| peak memory, GB | 39, 38, 42 | 50, 48, 47 |

Both saturate the machine, so the paces do not count. [Copies](copies.md) also lie between the two, so this is not the gain of the timing alone.
At this size 4fe21244 had few migrations, unlike the 35 machines. That those broke their promises through migrations is inferred from their 26 routes and from the simulator. **They have not been run again.**

## Wrong guesses

- **That traces blame the hops of a late chain, while untried peers seem innocent.** With the traces' verdicts ignored, 9.1 routes became 8.8. A hop is judged by the quickest of four steps, which is enough.
- **That lag spoils the network coordinates, and so the regions.** Heights do grow, but with true speeds that moved no peer.
- **That peers need a rest that doubles after each move.** Most had moved only once.

## What is left

- Peers that start together go on improving their places for about a minute, in the simulator too. With `--settle-s 30` those moves fall after time 0: an idle swarm of 700 makes 48 in 90 s, against 26 if it may settle first.
- `core_wait_ms` is given, and does not follow from the work that the nodes do. So the simulator shows the extra work, but not the spiral.
- A real GPU's own timings vary too, and kin still goes by the eighth power. That was not tried.
