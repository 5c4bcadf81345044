# Where the main job stands

> These are the scores of the first control plane, which was superseded by [control-plane.md](control-plane.md).
> Commit 30e4102 holds its code, and [docs/BENCHMARKS.md](../docs/BENCHMARKS.md) has today's figures.

`relay lab run scenarios/lanternfish.toml --out DIR [--simulate] --set seed=N`. The idle chain is 293.0 ms, so the
targets are 322 ms for `pace_p50` and 396 for `pace_p99`; `first_token_p99` is to be 8 s at most, and `pause_p99` 5 s.

## As 700 processes, in turn with the baseline, at fafe70d

On an otherwise idle machine with 32 virtual cores, with `--settle-s 30 --set tail_s=60`. Every token was exact and in order, and timers
were punctual enough for all scores to count.

| seed | | `pace_p50` | `pace_p99` | `pause_p99` | `first_token_p99` | tokens/s | violations | `late_p99_ms` | CPU a token | memory |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | baseline | 2,181 | 6,794 | 12,224 | 20,815 | 1,276 | 152 | 0.3 | 11.8 ms | 21 GB |
| | fafe70d | 317 | 362 | 3,210 | 6,054 | 6,460 | 0 | 2.3 | 4.7 ms | 36 GB |
| 2 | baseline | 1,870 | 4,167 | 17,616 | 26,495 | 1,243 | 524 | 0.3 | 11.9 ms | 21 GB |
| | fafe70d | 313 | 351 | 2,329 | 6,180 | 6,556 | 0 | 2.6 | 4.6 ms | 36 GB |
| 3 | baseline | 1,446 | 3,469 | 19,529 | 22,997 | 1,260 | 290 | 0.3 | 11.4 ms | 21 GB |
| | fafe70d | 310 | 345 | 2,491 | 5,706 | 6,565 | 0 | 2.5 | 4.6 ms | 36 GB |

The median `pace_p99` falls from 4,167 to 351 ms, which is 1.20 times the idle chain. The targets above are all met. The stricter 2.5 s
for `pause_p99` (`recovery.md`) is **missed on seed 1**.

## Simulated, at fafe70d

No promise was broken and nobody was refused. With `tail_s = 450`, and in brackets with the scenario's own 120:

| seed | `pace_p50` | `pace_p99` | `pause_p99` | `first_token_p99` |
| --- | --- | --- | --- | --- |
| 1 | 308 (309) | 346 (348) | 3,193 (2,888) | 7,344 |
| 2 | 302 (304) | 342 (345) | 2,444 (2,317) | 6,317 |
| 3 | 304 (304) | 341 (341) | 2,719 (2,175) | 5,806 |

## As 700 processes, in turn with the baseline, at 4fbe95b

As above, on another start of the machine. Nothing that has changed since should make a token faster, so I put the difference down to
the late timers. Misses are in bold.

| seed | | `pace_p50` | `pace_p99` | `pause_p99` | `first_token_p99` | tokens/s | violations | `late_p99_ms` | CPU a token | memory |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | baseline | 2,134 | 4,011 | 12,502 | 24,963 | 1,258 | 173 | 0.7 | 15.3 ms | 21 GB |
| | 4fbe95b | **330** | 379 | 2,624 | **8,408** | 6,118 | 0 | **19** | 4.6 ms | 36 GB |
| 2 | baseline | 1,572 | 4,940 | 9,193 | 26,048 | 1,233 | 788 | 0.6 | 15.1 ms | 21 GB |
| | 4fbe95b | **327** | 374 | 2,550 | 7,013 | 6,215 | 0 | **19** | 4.6 ms | 35 GB |
| 3 | baseline | 1,505 | 2,731 | 10,734 | 19,738 | 1,235 | 249 | 0.4 | 14.1 ms | 21 GB |
| | 4fbe95b | **325** | 362 | 2,755 | 6,990 | 6,252 | 0 | **17** | 4.6 ms | 34 GB |

The median `pace_p99` falls from 4,011 to 374 ms, which is 1.28 times the idle chain. **By the lab's rule these scores do not count**, since
timers ran over 5 ms late. They did so from 1,000 sessions on, with half of the CPU idle, and so did those of 11eb400 on this machine. A sleeper
pinned to a core was held up for 20 to 80 ms every few seconds, on one core at a time. I suspect the host backing fresh memory, and did not prove it.

## On a machine whose host took a third of it, at 11eb400

As processes, in turn with the baseline, with `--settle-s 30 --set tail_s=60`. Every token was exact and in order. Timers ran far too
late for any score to count, so this shows only how the two bear a shortage.

| seed | | the host took | `pace_p50` | `pace_p99` | `pause_p99` | `first_token_p99` | refused | violations | `late_p99_ms` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | baseline | 42% | 2,332 | 5,055 | 9,274 | 24,906 | 2.9% | 2,434 | 188 |
| | 11eb400 | 34% | 693 | 1,200 | 12,242 | 18,319 | 3.0% | **54** | 279 |
| 2 | baseline | 37% | 1,731 | 3,311 | 18,481 | 25,739 | 6.7% | 1,096 | 70 |
| | 11eb400 | 17% | 335 | 389 | 3,774 | 6,784 | 0 | 0 | 15 |
| 3 | baseline | 27% | 1,550 | 3,230 | 8,923 | 22,399 | 1.3% | 264 | 22 |
| | 11eb400 | 32% | 680 | 1,068 | 7,022 | 18,214 | 2.6% | **2** | 139 |

The longest pause of 11eb400 was 16 s, where at 5a3371d a slow machine gave a `pause_p99` of three minutes. Simulated, with the scenario's own tail,
it gives 307 / 344, 302 / 343 and 303 / 337, with first tokens at 6.7, 6.0 and 6.0 s.

## Simulated, at a94a049

No promise was broken and nobody was refused. Most tuning was done on seeds 1 to 4.

| seed, with `tail_s = 450` | `pace_p50` | `pace_p99` | `pause_p99` | `first_token_p99` |
| --- | --- | --- | --- | --- |
| 1 | 308 | 350 | 2,564 | 6,583 |
| 2 | 303 | 341 | 2,651 | 7,456 |
| 3 | 306 | 344 | 2,992 | 6,387 |

First tokens are 0.2 to 1.1 s later than at 0bce2f2, below. I suspect `small-swarms.md`'s change to the line of prompts, but did not separate it.

## As 700 processes, in turn with the baseline, at a94a049

On an otherwise idle machine with 32 virtual cores of an AMD EPYC. Every token was exact. Misses are in bold.

| seed | | `pace_p50` | `pace_p99` | `pause_p99` | `first_token_p99` | tokens/s | violations | `late_p99_ms` | CPU a token | memory |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | baseline | 1,884 | 4,298 | 15,621 | 25,784 | 1,242 | 1,308 | 0.7 | 14.1 ms | 22 GB |
| | a94a049 | **328** | 374 | 3,189 | **8,443** | 6,185 | 0 | **5.9** | 5.3 ms | 34 GB |
| 2 | baseline | 1,631 | 3,200 | 29,314 | 21,570 | 1,198 | 1,015 | 0.6 | 13.3 ms | 22 GB |
| | a94a049 | **332** | 380 | 4,326 | **8,307** | 6,187 | 0 | **9.0** | 5.4 ms | 33 GB |
| 3 | baseline | 1,383 | 2,969 | 7,840 | 22,604 | 1,229 | 457 | 0.6 | 13.4 ms | 22 GB |
| | a94a049 | **329** | 379 | 4,932 | 7,897 | 6,137 | 0 | **7.7** | 5.3 ms | 30 GB |

The median `pace_p99` falls from 3,200 to 379 ms, which is 1.29 times the idle chain. **Timers ran over 5 ms late, so by the
lab's rule these scores do not count**, though the promises do. With the same tail the simulator gives 308 / 346, 305 / 344 and
305 / 339: `pace_p50` is 6 to 9% apart, and `pace_p99` 8 to 12%.

The misses have one likely cause. A token is some 21 messages, and each wakes a process whose memory has gone cold (`cpu.md`). That comes
to about 30 of the 32 cores, and a token waits on 22 timers that are each a millisecond late. Clients that late also keep fewer
standbys, so pauses are longer. Neither another allocator, nor larger pieces, nor another way of sharing out the CPU changed that
(`cpu.md`, `strain.md`). Two runs on a quieter host, below, met every target. This machine was no slower than usual, so these runs
do not show that the collapse at 5a3371d is cured; `strain.md` has the smaller experiment that suggests it.

## Simulated, at 0bce2f2

| seed | `pace_p50` | `pace_p99` | `pause_p99` | `first_token_p99` |
| --- | --- | --- | --- | --- |
| 1, `tail_s = 450` | 309 | 346 | 2,642 | 6,393 |
| 2, `tail_s = 450` | 305 | 344 | 2,469 | 6,377 |
| 3, `tail_s = 450` | 303 | 338 | 2,891 | 5,610 |
| 1 | 310 | 347 | 2,367 | 6,393 |
| 2 | 306 | 345 | 2,424 | 6,377 |
| 3 | 302 | 334 | 2,219 | 5,610 |
| 11 | 305 | 345 | 2,778 | 5,883 |
| 12 | 307 | 342 | 2,985 | 5,788 |

At 794a396 the first three rows were 319 to 322, 373 to 377, 4.7 s and 5.4 to 5.7 s.

## As 700 processes, at 0bce2f2

One run, seed 1, with `--settle-s 40`, on an otherwise idle machine with 32 virtual cores. It is the first whose scores
count, and it meets every target. The second row is seed 2 at 6f6255e, with `--settle-s 35` and `tail_s = 60`. Seed 3
was not run.

| `pace_p50` | `pace_p99` | `pause_p99` | `first_token_p99` | tokens/s | violations | `late_p99_ms` | CPU a token | memory |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 316 | 360 | 2,900 | 6,234 | 6,413 | 0 | 3.1 | 4.7 ms | 36 GB |
| 318 | 364 | 3,213 | 6,755 | 6,475 | 0 | 4.5 | 4.6 ms | 34 GB |

Pace is within 6% of the simulator's. Pauses are a fifth to a third longer, as nodes that run late keep fewer standbys
(`strain.md`). About 15% of the CPU was idle, which is little slack: see the herd in `recovery.md`.

## In turn with the baseline, at 5a3371d

On a slower machine: the baseline's tokens cost 36% more CPU than below. **All three runs collapsed**, since the ring outran
its clients (`strain.md`). Every token was exact. None of its scores count.

| seed | | `pace_p50` | `pace_p99` | `pause_p99` | tokens/s | violations | `late_p99_ms` | CPU a token |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | baseline | 1,912 | 4,012 | 13,511 | 1,295 | 521 | 2.9 | 18.7 ms |
| | 5a3371d | 403 | 3,652 | 191,555 | 3,540 | 5,352 | 19,399 | 9.5 ms |
| 2 | baseline | 1,647 | 3,417 | 39,734 | 1,225 | 1,885 | 2.2 | 18.7 ms |
| | 5a3371d | 412 | 3,873 | 204,642 | 3,474 | 4,776 | 15,991 | 9.2 ms |
| 3 | baseline | 1,513 | 2,885 | 13,327 | 1,217 | 909 | 1.8 | 18.6 ms |
| | 5a3371d | 406 | 8,945 | 179,956 | 4,526 | 4,819 | 11,796 | 7.9 ms |

## In turn with the baseline, at 09e2067

This is the code before `strain.md`, and it shows why that was needed: **two runs of three collapsed**, and the median
`pace_p99` is worse than the baseline's. Every token was exact. None of its scores count.

| seed | | `pace_p50` | `pace_p99` | `pause_p99` | tokens/s | violations | `late_p99_ms` | CPU a token | memory |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | baseline | 1,895 | 4,239 | 14,823 | 1,249 | 412 | 0.8 | 13.7 ms | 22 GB |
| | 09e2067 | 333 | 7,249 | 167,247 | 5,025 | 5,149 | 19,923 | 7.3 ms | 35 GB |
| 2 | baseline | 1,624 | 3,272 | 35,180 | 1,221 | 640 | 1.1 | 13.7 ms | 22 GB |
| | 09e2067 | 331 | inf | 221,585 | 3,520 | 5,749 | 42,992 | 9.2 ms | 28 GB |
| 3 | baseline | 1,494 | 3,080 | 18,615 | 1,232 | 738 | 1.4 | 14.3 ms | 22 GB |
| | 09e2067 | 319 | 358 | 3,205 | 6,419 | 0 | 13.8 | 5.2 ms | 38 GB |

## Earlier, at 8ed4fbb

The baseline and 8ed4fbb in turn, on an otherwise idle machine with 32 virtual cores of an AMD EPYC. Every token was exact.

| seed | | `pace_p50` | `pace_p99` | `pause_p99` | `first_token_p99` | tokens/s | violations | `late_p99_ms` | CPU a token | memory |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | baseline | 1,812 | 3,582 | 12,134 | 26,118 | 1,267 | 657 | 0.7 | 13.4 ms | 22 GB |
| | ring | 341 | 426 | 4,842 | 6,937 | 6,059 | 0 | **6.1** | 5.0 ms | 29 GB |
| 2 | baseline | 1,559 | 2,990 | 12,831 | 27,164 | 1,209 | 1,349 | 0.6 | 13.1 ms | 22 GB |
| | ring | 343 | 406 | 5,212 | 6,676 | 6,051 | 0 | **6.1** | 5.2 ms | 29 GB |
| 3 | baseline | 1,427 | 3,606 | 17,792 | 22,657 | 1,256 | 1,061 | 0.6 | 12.3 ms | 22 GB |
| | ring | 336 | 382 | 4,974 | 7,799 | 5,994 | 0 | **9.5** | 5.1 ms | 29 GB |

The median `pace_p99` falls from 3,582 to 406 ms. But the ring's timers ran more than 5 ms late, so by the lab's rule its
scores do not count; and they miss the target for `pace_p50` on all three seeds, and for `pace_p99` on two. The simulator
at that commit gave 318 / 369, 322 / 378 and 315 / 365, so `pace_p50` is 7% apart and `pace_p99` 5 to 15%.

Two more single runs, with seed 1, on a machine of the same kind:

| at | `pace_p50` | `pace_p99` | `pause_p99` | `first_token_p99` | waits of over 10 s | `late_p99_ms` | CPU a token | memory |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5a499ae | 341 | 416 | 4,767 | 6,388 | 0 | 6.0 | 4.7 ms | 30 GB |
| b7e7b67 | 334 | 397 | 8,666 | 8,006 | **17** | 7.2 | 4.5 ms | 30 GB |

Every token was exact and in order. Pace at b7e7b67 is within 4% and 6% of the simulator's. But timers ran more than 5 ms
late in both, so **neither run's scores count**, and the second **broke the 10 s promise**. There the three busiest
peers, which the scenario makes vanish, held the same ten blocks. That is the herd of `herds.md`, and the machine
ran 184 ms late while it lasted.
