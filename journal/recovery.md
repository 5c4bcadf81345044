# Cold, striped, staged, primed or twin

> **Superseded** by [control-plane.md](control-plane.md), which rebuilt the control plane. File names and `--strategy` keys below are the old ones.
> Commit 30e4102 holds the code that is described and measured here.

**Problem.** A replay is 16 KB a position. A lost rig has 130 sessions of some 500 positions, which is a gigabyte to
move and, on desktops, 30 s to compute, all at once.

All five are in the code, as `--strategy recovery=…`. Simulated, seed 1, at 25a713a. "Late" counts waits of over 10 s.
Cache and rows are what a mean peer holds in `lanternfish.toml`, in thousands of positions. What the swarm can carry is
its tokens a second in `overload.toml`.

| | p50 / `pace_p99` | `pause_p99` | KB a token | cache | rows | carries | herd: `pause_p99` | late | long prompts: `pause_p99` | late |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold | 302 / 338 | 4.6 s | 564 | 14 | 13 | 8,180 | 6.5 s | 1 | 13.3 s | 66 |
| striped | 304 / 339 | 4.2 s | 569 | 14 | 13 | 8,069 | 6.5 s | 0 | 9.6 s | 6 |
| staged | 304 / 348 | 2.9 s | 946 | 20 | 30 | 8,165 | 4.3 s | 0 | 5.6 s | 0 |
| **primed** | 309 / 349 | 2.4 s | 955 | 25 | 29 | 8,047 | 3.5 s | 0 | 5.5 s | 0 |
| twin | 311 / 353 | 2.5 s | 968 | 28 | 29 | 8,036 | 3.1 s | 0 | 4.6 s | 0 |

**Primed is the default**, for hops whose cold replay would take over 0.4 s, the herd included. Against no standbys it
costs 3% of `pace_p99` and two thirds more traffic. It takes 40% off the pauses, and without standbys long prompts
break the 10 s promise. Twin is no better in the main job, and takes more cache and compute. `herds.md` has how it came about.

Standbys reserve nothing, so the swarm carries as much with them as without: what they compute lives in cache that
others have reserved and not yet used, and is dropped when that is needed. Their rows are kept in ordinary memory.

The client's tapes are always enough: with no standby and no upstream, a repair starts from the nearest tape, or from
the token ids. The fuzzer draws all five.

## Detection

A token is overdue after the session's mean wait, four times its scatter, and 60 ms. Then every hop is asked, and one
that is 100 ms later than its round trip is raced. Each false alarm doubles that slack. Usually the next peer's alarm
comes sooner. Without races and alarms `pause_p99` is 3.4 s against 2.4.

Three tries at a faster repair after a cut gained nothing: waiting longer at peers that had answered, less patience with silent ones, and
more doubt of those not yet asked. The median pause was 4.7 to 5.2 s, against 4.7 without them.

## Where this stands, simulated

Seeds 1, 2 and 3, at fafe70d. Multiples are of the idle chain, and misses are in bold. No run broke a promise.

| scenario | target | seed 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| lanternfish | `pause_p99` 2.5 s | **2.9** | 2.3 | 2.2 |
| the same, `tail_s = 450` | | **3.2** | 2.4 | **2.7** |
| herd | `pause_p99` 5 s | 3.6 | 3.3 | 3.1 |
| | `pace_p99` 1.6x | 1.45 | 1.37 | 1.31 |
| stragglers | `pace_p99` 1.6x | 1.46 | 1.53 | 1.37 |
| long-prompts | `pause_p99` 5 s | 4.1 | 4.3 | 3.5 |
| overload | `pace_p99` 2x | 1.88 | **2.14** | **2.20** |
| | 8,000 tokens/s | 8,178 | 8,566 | 8,433 |
| holes | `hole_max` 30 s | 15.0 | 16.0 | 15.0 |
| partitions, return | no promise broken | kept | kept | kept |
| soak | `pace_p99` late, against early | -2% | -3% | 0% |
| | a mean peer's cache, rows and tables | within 2% | within 1% | within 1% |
| | a mean client's rows | **-14%** | **-11%** | **-13%** |
| | the most that any node held | within 6% | within 5% | within 9% |

Like runs scatter widely. With almost the same code, herd's first seed has given 1.42 to 1.63x, and long prompts' 4.1 to 5.9 s.

The soak counts what nodes keep, not what their processes take. So I also ran `smoke.toml` as processes for 30 minutes, with a median uptime
of 15. Twenty processes lasted throughout. From minutes 5 to 10 until the last five, none grew by more than 3%: peers stayed at 18 to 21 MB.

In the herd, sessions that lost no peer had a `pace_p50` of 317 to 342 ms, against 298 to 306 on an ordinary day.
So they do not quite keep their pace: the peers that remain are fuller. In `partitions.toml` the longest pauses are 11 to 13 s,
which that scenario excuses as waits for capacity, or which follow a second loss.

`relay lab fuzz --seeds 0..100000` fails no seed. That mode excuses waits of over
10 s and holes that are told late, which its worlds can force; `reasons.md` has the count without the excuse.

## Where this stands, as processes

One run each, at fafe70d, with `--settle-s 30`. Every token was exact and in order, and no promise was broken. Missed targets are in bold.

| scenario | cores | `late_p99_ms` | p50 / `pace_p99` | in idle chains | `pause_p99` |
| --- | --- | --- | --- | --- | --- |
| lanternfish, seeds 1 to 3, `tail_s = 60` | 32 | 2.3 to 2.6 | 310 to 317 / 345 to 362 | 1.18 to 1.24 | **3.2**, 2.3 and 2.49 s |
| herd | 32 | 4.0 | 349 / 470 | **1.603** | 4.0 s |
| stragglers | 32 | 3.4 | 357 / 431 | 1.47 | 2.7 s |
| long-prompts | 32 | 1.7 | 277 / 333 | 1.14 | 4.0 s |
| overload, at **7,093** tokens/s | 32 | 26 | 427 / 595 | **2.03** | 4.2 s |
| the same, seed 2, at **6,882** | 32 | 44 | 470 / 775 | **2.64** | 5.7 s |
| holes, which last 16 s at most | 12 | 0.8 | 464 / 555 | 1.94 | 38 s |
| partitions | 12 | 2.2 | 346 / 470 | 1.60 | 8.9 s |
| return | 8 | 0.2 | | | |

Overload's timers ran too late for its scores to count: 8,000 tokens a second would take 38 cores, at the 4.7 ms that each cost.
At 4fbe95b, with timers 14 to 53 ms late, no promise was broken either. Then herd had a `pace_p99` of 436, stragglers **514** and overload **823**.

**With too few cores, two of them broke promises** at 4fbe95b: long-prompts 58 on 14, and holes 3 on 6. `strain.md` has those runs.

### Before

Promises of time and notice broke whenever clients ran short of CPU, which the simulator cannot show.

| scenario | at | machine | `late_p99_ms` | violations | p50 / `pace_p99` | `pause_p99` |
| --- | --- | --- | --- | --- | --- | --- |
| lanternfish | 0bce2f2 | 32 cores | 3.1 | 0 | 316 / 360 | 2.9 s |
| herd | 0bce2f2 | 32 cores | 14 | **84** | 357 / 669 | 25.6 s |
| herd, `tail_s = 60` | 6f6255e | 32 cores | 4.7 | 0 | 350 / 432 | 4.8 s |
| stragglers | 0bce2f2 | 11 of 8 cores | 26 | 0 | 404 / 504 | 3.4 s |
| long-prompts | f213c4d | 32 cores, saturated by others | 10 | **2** | 302 / 372 | 7.1 s |
| overload | 0bce2f2 | 11 of 8 cores | 1,770 | **10,605** | 2,323 / 74,405 | 216 s |
| overload | f0f8276 | 11 of 8 cores | 43 | 0 | 529 / 855 | 5.5 s |
| overload | 11eb400 | 6 of 8 cores | 98 | **94** | 738 / 1,463 | 8.6 s |
| overload | 11eb400 | 32 cores, of which the host took 36% | 3,015 | **3,195** | 1,511 / 2,524 | 37 s |
| overload | 11eb400 | 32 cores | 86 | **10** | 576 / 970 | 8.4 s |
| holes | f213c4d | 32 cores, saturated by others | 119 | **315** | 468 / 589 | |
| holes | 0bce2f2 | 8 cores | 3.8 | 0 | 482 / 605 | |
| partitions | 0bce2f2 | 8 cores | 655 | **161** | 376 / 534 | 32 s |
| return | f213c4d | 32 cores | 3.1 | 0 | | |

The causes of the two at f213c4d were changed in 0bce2f2 (`strain.md`); long-prompts was not run again. In the herd, each session
that had lost peers asked up to 128 holders for room at once. 6f6255e asks five a block, and the herd then kept every
promise. `strain.md` has the rest.
