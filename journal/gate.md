# The score gate, and the scores before and after the control plane was rebuilt

`relay lab gate` simulates every scenario on seeds 1 to 5, with and without `real_transport`, and fails if a median is worse than the
recorded one by more than the recorded spread. [docs/LAB.md](../docs/LAB.md) says how to run it, and `scripts/tabulate-scores.py` prints
the recorded scores with their ranges.

Each cell is before → after. Before is **a3db64e**, the old control plane with the new lab ([scores-before.jsonl](scores-before.jsonl)).
After is **9155d13** ([scores.jsonl](scores.jsonl)), or b10244b for `smoke` and `return`. A few small fixes have followed. Broken promises
are summed over the seeds, and the rest are medians. The scores do not say which promise was broken. Seeds 1 to 5 of several scenarios were also used for debugging.

| scenario | transport | broken promises | refused, % | `pace_p50`, ms | `pace_p99`, ms | `pause_p99`, s | `first_token_p99`, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| chats | ideal, 2 seeds now | 23 → 15 | 2.6 → 0.0 | 443 → 425 | 636 → 701 | 7.3 → 6.8 | 26.3 → 12.4 |
| chats | real | not run | | | | | |
| cpus | ideal | 3 → 1 | 0.9 → 0.0 | 1,499 → 1,280 | 1,996 → 1,717 | 69.0 → 32.8 | 124.1 → 116.5 |
| cpus | real | 5 → 0 | 2.7 → 0.0 | 1,473 → 1,275 | 2,095 → 1,644 | 97.3 → 22.4 | 126.5 → 112.9 |
| documents | ideal | 1 → 0 | 0.0 → 0.0 | 220 → 207 | 383 → 396 | 15.2 → 3.1 | 60.1 → 56.6 |
| documents | real | 19 → 0 | 0.0 → 0.0 | 310 → 236 | 948 → 423 | 47.6 → 11.3 | 148.1 → 55.9 |
| friends | ideal | 337 → 0 | 7.9 → 0.0 | 268 → 256 | 1,714 → 308 | 325.7 → 9.3 | 38.7 → 22.1 |
| friends | real | 465 → 1 | 14.3 → 0.0 | 293 → 262 | 2,276 → 321 | 361.4 → 15.3 | 50.3 → 23.4 |
| herd | ideal | 0 → 0 | 0.0 → 0.0 | 335 → 323 | 390 → 383 | 3.8 → 5.0 | 7.2 → 6.5 |
| herd | real | 497 → 41 | 3.0 → 0.0 | 480 → 358 | 810 → 424 | 13.1 → 7.3 | 26.6 → 12.0 |
| holes | ideal | 0 → 0 | 4.5 → 1.9 | 412 → 422 | 495 → 549 | 32.1 → 39.4 | 18.5 → 19.0 |
| holes | real | 6 → 10 | 13.5 → 4.9 | 502 → 496 | 660 → 676 | 42.2 → 46.5 | 18.3 → 23.6 |
| hostile | ideal | 0 → 6 | 0.0 → 0.4 | 337 → 335 | 381 → 411 | 2.8 → 4.6 | 7.1 → 12.9 |
| hostile | real | 88 → 82 | 0.0 → 0.0 | 491 → 383 | 739 → 470 | 10.0 → 7.6 | 20.9 → 16.8 |
| lan | ideal | 0 → 0 | 0.0 → 0.0 | 113 → 115 | 124 → 126 | 1.5 → 0.4 | 4.2 → 3.9 |
| lan | real | 1 → 0 | 0.0 → 0.0 | 114 → 115 | 125 → 126 | 2.2 → 0.4 | 4.3 → 3.7 |
| lanternfish | ideal | 0 → 0 | 0.0 → 0.0 | 307 → 302 | 340 → 344 | 2.5 → 3.5 | 6.2 → 4.6 |
| lanternfish | real | 264 → 0 | 0.8 → 0.0 | 388 → 317 | 558 → 360 | 10.0 → 3.6 | 24.4 → 5.5 |
| liars | ideal | 0 → 0 | 0.0 → 0.0 | 321 → 322 | 377 → 373 | 3.2 → 4.2 | 6.4 → 5.5 |
| liars | real | 102 → 2 | 0.0 → 0.0 | 400 → 347 | 516 → 406 | 16.1 → 5.9 | 24.7 → 6.3 |
| long-prompts | ideal | 0 → 1 | 0.0 → 0.0 | 273 → 282 | 313 → 348 | 3.6 → 4.3 | 11.8 → 11.9 |
| long-prompts | real | 443 → 4 | 0.8 → 0.0 | 342 → 293 | 477 → 365 | 15.4 → 4.4 | 32.1 → 11.0 |
| overload | ideal | not run | | | | | |
| overload | real | not run | | | | | |
| partitions | ideal | 0 → 0 | 7.1 → 9.4 | 341 → 321 | 501 → 389 | 8.9 → 9.2 | 13.0 → 10.3 |
| partitions | real | 0 → 0 | 6.8 → 9.2 | 477 → 341 | 712 → 406 | 17.1 → 10.1 | 21.6 → 9.4 |
| real-links | ideal | 0 → 0 | 0.0 → 0.0 | 445 → 400 | 505 → 481 | 2.9 → 5.2 | 6.0 → 7.2 |
| real-links | real | 1 → 0 | 0.0 → 0.0 | 430 → 413 | 566 → 473 | 5.0 → 5.0 | 8.1 → 4.7 |
| region-cut | ideal | 49 → 48 | 4.5 → 3.3 | 315 → 304 | 533 → 409 | 38.8 → 30.3 | 20.8 → 14.4 |
| region-cut | real | 1,137 → 933 | 12.2 → 3.9 | 382 → 317 | 947 → 452 | 56.6 → 32.5 | 26.6 → 17.9 |
| return | ideal | 0 → 0 | 0.0 → 0.0 | 162 → 117 | 162 → 119 | 18.6 → 19.5 | 0.5 → 0.4 |
| return | real | 0 → 0 | 0.0 → 0.0 | 167 → 168 | 167 → 168 | 18.9 → 19.7 | 0.8 → 0.7 |
| smoke | ideal | 0 → 0 | 0.0 → 0.0 | 71 → 71 | 106 → 122 | 0.7 → 0.8 | 1.8 → 0.8 |
| smoke | real | 0 → 0 | 0.0 → 0.0 | 81 → 73 | 125 → 123 | 1.3 → 1.2 | 1.5 → 1.1 |
| soak | ideal | not run | | | | | |
| stragglers | ideal | 0 → 0 | 0.0 → 0.0 | 344 → 337 | 427 → 411 | 3.1 → 3.4 | 7.6 → 8.1 |
| stragglers | real | 301 → 29 | 1.1 → 0.0 | 492 → 377 | 699 → 461 | 11.4 → 6.1 | 25.7 → 11.0 |
| two-sites | ideal | 23 → 11 | 0.0 → 0.0 | 321 → 302 | 348 → 329 | 2.4 → 4.9 | 7.9 → 4.8 |
| two-sites | real | 0 → 26 | 0.0 → 0.0 | 336 → 306 | 375 → 332 | 4.6 → 6.9 | 7.4 → 5.0 |

`heal_max` in `region-cut.toml` went from 18.8 to 7.6 s, and with `real_transport` from 39.6 to 13.5 s. `follow_up_p50` in `chats.toml` went
from 11.5 to 3.9 s. Rows that were not run, or not on all seeds, count as `unrecorded` in the gate.

**The new scores were recorded although some are worse.** On ideal links, pauses are longer in most scenarios, and `hostile`,
`long-prompts`, `two-sites` and `holes` break promises that they kept, or more of them. `return` resumes 0.8 s later and sends 40% more.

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

The tests run `--small`: `smoke.toml` and `return.toml`, 20 jobs.

## What it showed at once

Between 3dbab79 and a3db64e, membership was rebuilt, the transport changed, and a long prefill stopped being refused.

- `cpus.toml` went from 67% refused to 1%, and its `pause_p99` from 9 s to 69 s. The gate calls that worse, since it compares each score
  alone, and the sessions that used to be refused are the long ones. Read `refused_share` before the rest.
- `return.toml`'s hole grew from 17.6 to 17.85 s, and its median pause by 2.1%, which is just over the limit.
- With `real_transport`, `lan.toml` and `real-links.toml` each broke a promise, where no seed had before.
