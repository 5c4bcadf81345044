# The main job's runs under the second control plane

[docs/BENCHMARKS.md](../docs/BENCHMARKS.md) has today's figures, and [main-job.md](main-job.md) those of the first control plane. These are the runs in between.

## Simulated

`scripts/gate lanternfish` simulates it four times. At e334820 no run broke a promise. These seeds were looked at while tuning. Those of the last two rows were not.

| | `pace_p99`, ms | `pause_p99`, s | near misses | the longest, s |
| --- | --- | --- | --- | --- |
| `real_transport`, seeds 1 and 2 | 328, 317 | 2.4, 3.8 | 1, 36 | 5.1, 7.0 |
| ideal links, seed 1 | 322 | 2.8 | 6 | 5.6 |
| `real_transport` without gossip, seed 1 | 367 | 3.4 | 1 | 5.2 |
| `real_transport`, seeds 601 and 602, at c840bda | 314, 312 | 2.4, 2.4 | 5, 0 | 5.8, none |
| the same at 7f485e4, after over 250 fixes | 315, 318 | 2.7, 3.8 | 2, 5 | 5.4, 6.3 |

Those broke no promise either. Their `pace_p50` went from 287 and 285 ms to 288 and 287, and their `first_token_p99` from 5.3 and 5.4 s to 6.0.

The simulator's TCP was corrected in 6fb3b27, so figures with `real_transport` cannot be compared across that commit. The figures below are older, and have a longer tail:

```sh
relay lab run scenarios/lanternfish.toml --out runs/main --simulate --set tail_s=450 --set seed=1
```

| simulated, seeds 11 to 15, at 1348dec | measured | target | first control plane |
| --- | --- | --- | --- |
| broken promises | **1** (seed 14: a wait of 10.1 s) | 0 | 0 |
| `pace_p99` | 331, 327, 350, 328, 320 ms | 310 | 337 to 346 |
| `pace_p50` | 296 to 304 ms | 280 | 304 |
| `pause_p99` | 2.7 to 4.7 s | 1.5 | 2.4 to 3.2 |
| `first_token_p99` | 4.6 to 7.1 s | 4 | 5.8 to 7.4 |
| `bytes_per_token` | 546 to 609 KB | 650 | 870 |
| with 3,000 sessions (seed 11, the scenario's own tail) | none refused; 418 ms | none; 396 | 30% refused; 503 |
| with `--strategy gossip=false` (likewise) | no broken promise; 380 ms | | did not work |

Seeds 11 to 13 were looked at while tuning, and 14 and 15 were not. On seed 13 the slowest sessions are those whose rings are in asia.

The plain design (c5f1f7d; seed 1, short tail) had a `pace_p99` of 4,618 ms.

## As processes

Without `--simulate` the same runs as 700 processes, which fills 32 cores. With `--settle-s 30 --set tail_s=60`, on seed 1, three runs of each commit in turn:

| as processes | broken promises | `pace_p50`, ms | `pace_p99`, ms | `pause_p99`, s | CPU a token, ms | timers late, p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 30e4102 | 4,129; 0; 0 | 634; 323; 320 | 983; 367; 376 | 32; 3.2; 3.2 | 9.4; 5.0; 5.1 | 2,490; 3.5; 3.8 |
| 1348dec | 4; 5; 0 | 327; 323; 330 | 357; 373; 364 | 4.4; 4.6; 4.7 | 5.7; 5.8; 5.8 | 16; 11; 13 |

No token was wrong. During the first run of 30e4102 the host took much of the CPU, so that run is no fair baseline. **The new control plane's timers were over 5 ms late,
so by the lab's rule its scores do not count.** It takes 15% more CPU a token, where the target is 3.5 ms, and 39 to 41 GB of memory against 34.
At 869b564 it had collapsed, with about 6,000 broken promises a run.
[cpu.md](cpu.md) has the causes that were found, and what is left.

The same after the work on slack, on seeds 301 to 303:

| as processes | broken promises | `pace_p99`, ms | `pause_p99`, s | CPU a token, ms | timers late, p99, ms |
| --- | --- | --- | --- | --- | --- |
| 30e4102 | 0; 0; 0 | 376; 364; 365 | 3.8; 2.9; 3.6 | 5.3; 5.1; 5.0 | 7.9; 4.4; 4.9 |
| 0309e3d | 1; 0; 0 | 539; 438; 406 | 4.8; 4.2; 4.5 | 6.6; 6.3; 6.1 | 38; 23; 18 |
| 0309e3d, in turn with the next | 1; 0; 0 | 540; 432; 424 | 4.8; 3.8; 3.5 | 6.9; 6.1; 6.1 | 43; 21; 19 |
| e96bf33, which interrupts batches | 0; 0; 0 | 501; 477; 447 | 5.4; 4.8; 4.2 | 6.4; 6.5; 6.0 | 34; 33; 22 |
| 30e4102, in turn with the next | 0; 0; 0 | 367; 366; 348 | 4.0; 3.3; 2.5 | 5.0; 5.0; 4.8 | 6.8; 4.2; 2.8 |
| **3eb5a85** | 0; 0; 0 | 420; 367; 348 | 4.7; 2.8; 4.2 | 6.2; 5.6; 5.4 | 43; 17; 12 |

The broken promise is that 0.2 to 0.3% of sessions were refused. 3eb5a85 has a [gentler brake](storms.md#how-hard-to-brake), and takes less CPU in [the model](cold-steps.md) and
in [the lab's own emulation](cpu.md). The second saving is none for a volunteer. **Its pace is back near 30e4102's, but no better, and it takes 12% more CPU.** Its timers are too late for the lab to count its scores.
Its `first_token_p99` is 6.8, 4.5 and 4.9 s, against 9.5, 7.5 and 5.7. Seed 301 always ran first, when the host was busiest.

After most of the fixes, on seeds 501 to 503, `pace_p99` was 417, 389 and 393 ms, and no promise was broken. Those timers were too late as well. [audit.md](audit.md) has the runs.

## What the fixes since 9d86995d cost

As 700 processes on 32 cores, with `--settle-s 30 --set tail_s=60`, on seeds 9601 to 9603, each commit in turn. All six runs were short of CPU.

| as processes | broken promises | refused | `pace_p99`, ms | `pause_p99`, s | longest pause, s | CPU a token, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 9d86995d | 2; 0; 0 | 1; 0; 0 | 405; 362; 412 | 5.8; 4.9; 4.2 | 9.1; 5.7; 6.8 | 6.38; 5.81; 6.06 |
| c8d6efc5 | 3; 1; 0 | 2; 0; 0 | 479; 382; 381 | 6.4; 4.8; 4.5 | 8.9; 10.5; 7.1 | 6.51; 5.84; 5.75 |

On the first seed both commits said `no_holder` falsely, twice each, and c8d6efc5 refused too many sessions. On the second, one of its sessions waited 10.5 s after a peer had slowed down and
then vanished. Those were not traced. Pace and CPU differ by less between the commits than between the seeds.

## Beside the release 950f130b

As 700 processes on 32 virtual cores of an AMD EPYC with AVX2, unverified, with release builds in turn. These are all the runs, and no seed had been used before.

```sh
relay lab run scenarios/lanternfish.toml --out run --settle-s 30 --set tail_s=60 --set seed=14401 --json
```

| seed | build | broken promises | pace p50 / p99, ms | pause p99 / longest, s | first token p99, s | CPU a token, ms | timers late, p99, ms | memory, GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 14401 | 950f130b | **14** | 388 / 462 | 6.8 / 10.1 | 7.2 | 6.51 | 46 | 50 |
| | 0fb31b92 | 0 | 324 / 359 | 2.8 / 4.1 | 4.5 | 5.65 | 19 | 48 |
| 14402 | 950f130b | 0 | 323 / 364 | 3.9 / 6.3 | 6.1 | 5.69 | 17 | 50 |
| | 0fb31b92 | 0 | 347 / **427** | **5.0** / 7.6 | 7.1 | 5.95 | 25 | 47 |
| 14403 | 950f130b | 0 | 318 / 364 | 3.7 / 4.7 | 5.9 | 5.70 | 19 | 54 |
| | 0fb31b92 | 0 | 318 / 350 | 3.0 / 4.0 | 7.9 | 5.72 | 19 | 51 |

0fb31b92 broke nothing and refused nobody. **It is no cheaper and no faster**: its median CPU is 5.72 ms against 5.70, where the aim was 4.5, and on one seed it missed the aim of 3 s for `pause_p99`.
The cores were 94% to 99% busy, so by the lab's rule no pace counts.

The release's first run is no fair baseline, since the host took 207 s of CPU from it, and 7 to 37 s from the others. Its 14 were eleven false `no_holder`, two waits of 10.0 and 10.1 s, and five refusals for lack of CPU, which count as one.
Those that were listed all came 4 to 11 s after the three busiest peers had vanished.

## Beside the release 9e0cf4a4

700 processes on 32 cores, unverified, in turn with 9e0cf4a4, with `--settle-s 30 --set measure_s=120 --set tail_s=40`. The new build is 9fee85f0. No run broke a promise or refused a session.
Timers were 9 to 13 ms late in all six, so the lab counts none of the paces.

| seed | pace p50, ms: old, new | pace p99, ms | pause p99, s | first token p99, s | CPU a token, ms |
| --- | --- | --- | --- | --- | --- |
| 20101 | 305, 305 | 331, 340 | 2.3, 2.1 | 5.6, 5.0 | 5.4, 5.4 |
| 20102 | 315, 323 | 356, 381 | 2.7, 3.1 | 4.8, 5.8 | 5.5, 5.6 |
| 20103 | 307, 308 | 335, 348 | 2.0, 3.3 | 4.5, 5.4 | 5.5, 5.4 |

The slowest sessions were 2 to 7% slower on every seed, which three pairs neither show nor rule out. b340d32f had been 2 to 3% faster than 9e0cf4a4, so suspect what came after it: the window for dials, and [counting a queue as lag](bugs/client-a-long-queue-shows-no-lag.md), which then also counted one long turn.
