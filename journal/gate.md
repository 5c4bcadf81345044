# The score gate, and the scores before and after the control plane was rebuilt

`scripts/gate --full`, which was `relay lab gate`, simulates every scenario on seeds 1 to 5, with and without `real_transport`, and fails if a median is worse than the
recorded one by more than the recorded spread. [docs/LAB.md](../docs/LAB.md) says how to run it, and `scripts/tabulate-scores.py` prints
the recorded scores with their ranges.

Each cell is before → after. Before is **a3db64e**, the old control plane with the new lab ([scores-before.jsonl](scores-before.jsonl)).
After is **1348dec** ([scores.jsonl](scores.jsonl)), or 63fef36 for `smoke` and `return`. Two changes to when notices are sent have followed. Broken promises
are summed over the seeds, and the rest are medians. The scores do not say which promise was broken. Seeds 1 to 5 of several scenarios were also used for debugging.
`chats` and `overload` have been run on seed 1 only, so their sums are not comparable. `soak`, `lanternfish-10x` and `region-cut-sharded` have not been run on this commit.

| scenario | transport | broken promises | refused, % | `pace_p50`, ms | `pace_p99`, ms | `pause_p99`, s | `first_token_p99`, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| chats | ideal, 1 seed now | 23 → 49 | 2.6 → 0.1 | 443 → 355 | 636 → 611 | 7.3 → 10.7 | 26.3 → 16.6 |
| chats | real, 1 seed now | 5,855 → 116 | 50.7 → 0.3 | 915 → 370 | 1,632 → 684 | 20.7 → 11.8 | 69.4 → 22.6 |
| cpus | ideal | 3 → 0 | 0.9 → 0.0 | 1,499 → 1,268 | 1,996 → 1,618 | 69.0 → 26.0 | 124.1 → 116.8 |
| cpus | real | 5 → 0 | 2.7 → 0.0 | 1,473 → 1,289 | 2,095 → 1,633 | 97.3 → 27.1 | 126.5 → 109.5 |
| documents | ideal | 1 → 0 | 0.0 → 0.0 | 220 → 193 | 383 → 376 | 15.2 → 10.4 | 60.1 → 53.9 |
| documents | real | 19 → 0 | 0.0 → 0.0 | 310 → 205 | 948 → 386 | 47.6 → 8.9 | 148.1 → 55.5 |
| friends | ideal | 337 → 1 | 7.9 → 0.0 | 268 → 252 | 1,714 → 310 | 325.7 → 9.8 | 38.7 → 26.2 |
| friends | real | 465 → 0 | 14.3 → 0.0 | 293 → 257 | 2,276 → 312 | 361.4 → 9.7 | 50.3 → 22.5 |
| herd | ideal | 0 → 23 | 0.0 → 0.0 | 335 → 322 | 390 → 371 | 3.8 → 6.0 | 7.2 → 8.0 |
| herd | real | 497 → 74 | 3.0 → 0.0 | 480 → 330 | 810 → 379 | 13.1 → 7.7 | 26.6 → 9.3 |
| holes | ideal | 0 → 1 | 4.5 → 1.0 | 412 → 399 | 495 → 501 | 32.1 → 38.1 | 18.5 → 16.8 |
| holes | real | 6 → 0 | 13.5 → 0.0 | 502 → 412 | 660 → 511 | 42.2 → 34.0 | 18.3 → 21.0 |
| hostile | ideal | 0 → 5 | 0.0 → 0.0 | 337 → 329 | 381 → 369 | 2.8 → 4.1 | 7.1 → 14.4 |
| hostile | real | 88 → 16 | 0.0 → 0.0 | 491 → 339 | 739 → 380 | 10.0 → 7.7 | 20.9 → 15.6 |
| lan | ideal | 0 → 0 | 0.0 → 0.0 | 113 → 116 | 124 → 126 | 1.5 → 0.4 | 4.2 → 3.7 |
| lan | real | 1 → 0 | 0.0 → 0.0 | 114 → 115 | 125 → 127 | 2.2 → 0.4 | 4.3 → 3.8 |
| lanternfish | ideal | 0 → 0 | 0.0 → 0.0 | 307 → 304 | 340 → 332 | 2.5 → 3.9 | 6.2 → 7.0 |
| lanternfish | real | 264 → 3 | 0.8 → 0.0 | 388 → 310 | 558 → 338 | 10.0 → 4.7 | 24.4 → 6.1 |
| liars | ideal | 0 → 4 | 0.0 → 0.0 | 321 → 315 | 377 → 343 | 3.2 → 7.1 | 6.4 → 6.4 |
| liars | real | 102 → 29 | 0.0 → 0.0 | 400 → 323 | 516 → 366 | 16.1 → 8.0 | 24.7 → 8.1 |
| long-prompts | ideal | 0 → 0 | 0.0 → 0.0 | 273 → 279 | 313 → 320 | 3.6 → 2.9 | 11.8 → 13.6 |
| long-prompts | real | 443 → 1 | 0.8 → 0.0 | 342 → 281 | 477 → 329 | 15.4 → 4.1 | 32.1 → 12.9 |
| overload | ideal, 1 seed now | 0 → 49 | 81.9 → 59.2 | 379 → 399 | 643 → 650 | 3.9 → 9.7 | 26.6 → 23.3 |
| overload | real, 1 seed now | 936 → 106 | 77.6 → 58.7 | 558 → 406 | 931 → 656 | 11.8 → 11.5 | 39.4 → 22.8 |
| partitions | ideal | 0 → 0 | 7.1 → 8.8 | 341 → 317 | 501 → 370 | 8.9 → 8.8 | 13.0 → 8.5 |
| partitions | real | 0 → 0 | 6.8 → 8.8 | 477 → 327 | 712 → 381 | 17.1 → 10.2 | 21.6 → 12.9 |
| real-links | ideal | 0 → 0 | 0.0 → 0.0 | 445 → 425 | 505 → 523 | 2.9 → 3.0 | 6.0 → 4.9 |
| real-links | real | 1 → 0 | 0.0 → 0.0 | 430 → 410 | 566 → 472 | 5.0 → 3.1 | 8.1 → 5.1 |
| region-cut | ideal | 49 → 0 | 4.5 → 2.7 | 315 → 306 | 533 → 364 | 38.8 → 30.4 | 20.8 → 14.0 |
| region-cut | real | 1,137 → 0 | 12.2 → 3.2 | 382 → 309 | 947 → 382 | 56.6 → 31.7 | 26.6 → 15.1 |
| return | ideal | 0 → 0 | 0.0 → 0.0 | 162 → 119 | 162 → 126 | 18.6 → 19.3 | 0.5 → 0.5 |
| return | real | 0 → 0 | 0.0 → 0.0 | 167 → 170 | 167 → 170 | 18.9 → 19.3 | 0.8 → 19.1 |
| smoke | ideal | 0 → 0 | 0.0 → 0.0 | 71 → 71 | 106 → 120 | 0.7 → 0.8 | 1.8 → 0.9 |
| smoke | real | 0 → 0 | 0.0 → 0.0 | 81 → 71 | 125 → 129 | 1.3 → 1.2 | 1.5 → 1.0 |
| stragglers | ideal | 0 → 0 | 0.0 → 0.0 | 344 → 342 | 427 → 392 | 3.1 → 3.8 | 7.6 → 12.5 |
| stragglers | real | 301 → 2 | 1.1 → 0.0 | 492 → 349 | 699 → 395 | 11.4 → 4.6 | 25.7 → 12.6 |
| two-sites | ideal | 23 → 0 | 0.0 → 0.0 | 321 → 307 | 348 → 335 | 2.4 → 7.4 | 7.9 → 5.1 |
| two-sites | real | 0 → 14 | 0.0 → 0.0 | 336 → 308 | 375 → 326 | 4.6 → 2.3 | 7.4 → 4.6 |

`heal_max` in `region-cut.toml` went from 18.8 to 2.6 s, and with `real_transport` from 39.6 to 4.2 s. `follow_up_p50` in `chats.toml` went
from 11.5 to 2.4 s. Rows that were not run, or not on all seeds, count as `unrecorded` in the gate.

**The new scores were recorded although some are worse.** `pace_p99` is lower nearly everywhere, and with `real_transport` far fewer promises are broken.
But on ideal links pauses are longer in most scenarios, and **`herd`, `hostile`, `liars`, `holes` and `overload` break promises that they kept**, as does
`two-sites` with `real_transport` on one seed. In `return`, a first token takes 0.3 s or, if it is asked for during the hole, 19 s, and the median falls on either.

Against the new control plane's first record (9155d13), these got worse:

| | then | now |
| --- | --- | --- |
| `herd`: broken promises, ideal and real | 0 and 41 | 23 and 74 |
| `liars`: the same | 0 and 2 | 4 and 29 |
| `chats`: broken promises a run | 7 or 8 | 49 |
| `lanternfish`: broken promises with `real_transport` | 0 | 3 |
| `lanternfish`: `first_token_p99` on ideal links | 4.6 s | 7.0 s |
| `smoke`: `pause_p50` | | about 30% longer |

Many changes landed in between, and these losses have not been bisected. The waits over 10 s that were traced are cold replays that queue for one uplink: see [failover.md](failover.md).

## The problem

14 of the protocol's 29 mechanisms could be switched off singly without failing a test. Most only make something faster, which no test of
promises can see. And one run says little, because any change reshuffles which sessions meet which faults.

## The rule

| compare | fails on luck | misses | |
| --- | --- | --- | --- |
| each seed with its own record | often: one seed's `pause_p99` can double by chance | little | |
| the median with the worst recorded seed | in one score of twelve, if seeds are independent | little | |
| **the median with the recorded median plus the range** | seldom | a loss smaller than the range | chosen |

The other two rules were rejected by reasoning, and not tried. The range counts as at least 2% of the median, since five seeds can agree
closely by luck. A slice is compared with the recorded median of its own seeds, which meet the same worlds. Each job is a process of its
own, so one that panics or runs out of memory is reported, and the rest go on.

The tests run `--small`: `smoke.toml` and `return.toml`, 100 jobs.

## What it showed at once

Between 3dbab79 and a3db64e, membership was rebuilt, the transport changed, and a long prefill stopped being refused.

- `cpus.toml` went from 67% refused to 1%, and its `pause_p99` from 9 s to 69 s. The gate calls that worse, since it compares each score
  alone, and the sessions that used to be refused are the long ones. Read `refused_share` before the rest.
- `return.toml`'s hole grew from 17.6 to 17.85 s, and its median pause by 2.1%, which is just over the limit.
- With `real_transport`, `lan.toml` and `real-links.toml` each broke a promise, where no seed had before.

## One gate

`relay lab gate` had its own jobs, runner, estimate of cost and files of results, in 574 lines of the binary that users install. Its rule is now `scripts/gating/medians.py`, with
the same cases as tests, and shares the rest with the gate of promises, kept results included. `scores.jsonl` is written back byte for byte. One thing is stricter: a wrong,
missing or repeated token fails it, where it had been one violation among others.

The [planted faults](tightening-gate.md#planted-faults) were planted again, in the protocol with taps and copies, which passes these jobs without them:

| fault | jobs | the gate |
| --- | --- | --- |
| no standbys | `lan:real` | fails: 24, 25, 21, 17 and 22 broken promises |
| every deadline of the failure detector ten times as long | `smoke` | fails: a mean `pause_p99` of 2,929 ms, against 998 |
| `herd` taken off the list, and put back | none | fails, as `tests/test_gate.py` shows |

## Redraws against a base

Twelve scenarios get one run each, and one run decides little: 913d11d3 refused 3.7% of `chats` on seed 1, and 0.66% when only the nodes' random streams were redrawn.
`--against` compares five redraws of a change with ten of its base.

| choice | why |
| --- | --- |
| ranks, not means | refusals come in bursts, and a score may be infinite |
| an exact test, over all 3,003 ways to deal the runs | most counts are tied at 0, where the normal approximation is poor |
| redraw 0 is left out | it is compared because it failed |
| five scores, each at p up to 0.01 | at 0.05 each, up to one job in four would be called worse by chance |

It is weak against rare faults. If the base is always clean, four of five redraws must break a promise for a failure (p = 0.004), and three for a warning (0.022).
So "not shown to be worse" clears nobody, and no single-run rule was replaced. With the slow detector above, `smoke:real:1` breaks no promise in any redraw, and the comparison
still fails it: a median `pause_p99` of 3,667 ms against 1,009, with p = 0.0003. Ten redraws of each large job, to learn how often its limits fail by chance, have not been run.

## The small scenarios run on 25 seeds

At 231ee07 `--small` failed: `smoke:ideal` had a median `pace_p50` of 79.4 ms, against a recorded 71.1 and a range of 7.4. That was luck. A run has about a hundred sessions, whose
median lies between 62 and 114 ms, and the five recorded seeds happened to agree. On seeds 1 to 60 the median is 70 ms at dc66259 and 69 at 231ee07.

Recording again would have hidden a real loss just as well, and taking the range of more seeds would have tripled the limit. So every limit is still the range of
seeds 1 to 5, as recorded, and the medians are of 25 seeds. The records of seeds 6 to 25 are those of dc66259.
