# The score gate, and the scores before the control plane was rebuilt

`relay lab gate` simulates every scenario on seeds 1 to 5, with and without `real_transport`, and fails if a median is worse than the
recorded one by more than the recorded spread. [docs/LAB.md](../docs/LAB.md) says how to run it. [scores.jsonl](scores.jsonl) holds the
scores of **a3db64e**, which has the old control plane and the new lab. `scripts/tabulate-scores.py` prints this table from it: the median
of the five seeds, and their range. Pace is in ms.

| scenario | transport | `violations` | `false_routes` | `refused_share` | `pace_p50` | `pace_p99` | `pause_p99`, s | `first_token_p99`, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cpus | ideal | 1 (0 to 1) | 0 | 0.009 (0.000 to 0.018) | 1,499 (1,466 to 1,541) | 1,996 (1,901 to 2,065) | 69.0 (44.1 to 79.7) | 124.1 (120.5 to 127.5) |
| cpus | real | 1 (0 to 2) | 0 | 0.027 (0.000 to 0.061) | 1,473 (1,458 to 1,525) | 2,095 (2,042 to 2,437) | 97.3 (54.0 to 129.3) | 126.5 (119.9 to 149.6) |
| documents | ideal | 0 (0 to 1) | 0 (0 to 1) | 0.000 | 220 (205 to 224) | 383 (351 to 428) | 15.2 (9.9 to 30.0) | 60.1 (55.5 to 76.3) |
| documents | real | 4 (1 to 7) | 0 (0 to 3) | 0.000 (0.000 to 0.010) | 310 (267 to 350) | 948 (802 to 973) | 47.6 (35.0 to 54.9) | 148.1 (91.6 to 183.5) |
| friends | ideal | 59 (48 to 94) | 0 | 0.079 (0.053 to 0.156) | 268 (260 to 277) | 1,714 (1,359 to 5,154) | 325.7 (152.2 to 618.9) | 38.7 (33.2 to 53.3) |
| friends | real | 97 (47 to 127) | 0 | 0.143 (0.044 to 0.255) | 293 (279 to 299) | 2,276 (1,382 to 4,899) | 361.4 (246.8 to 557.9) | 50.3 (31.7 to 56.1) |
| lan | ideal | 0 | 0 | 0.000 | 113 (112 to 114) | 124 (121 to 128) | 1.5 (0.9 to 3.1) | 4.2 (3.7 to 4.4) |
| lan | real | 0 (0 to 1) | 0 | 0.000 | 114 (112 to 115) | 125 (122 to 128) | 2.2 (1.8 to 4.9) | 4.3 (4.0 to 4.7) |
| real-links | ideal | 0 | 0 | 0.000 | 445 (419 to 476) | 505 (487 to 587) | 2.9 (1.8 to 6.9) | 6.0 (5.7 to 8.0) |
| real-links | real | 0 (0 to 1) | 0 | 0.000 | 430 (404 to 446) | 566 (460 to 591) | 5.0 (2.9 to 10.7) | 8.1 (5.8 to 21.1) |
| return | ideal | 0 | 0 | 0.000 | 162 (106 to inf) | 162 (106 to inf) | 18.6 (18.4 to inf) | 0.5 (0.4 to inf) |
| return | real | 0 | 0 | 0.000 | 167 (109 to inf) | 167 (110 to inf) | 18.9 (18.6 to inf) | 0.8 (0.5 to inf) |
| smoke | ideal | 0 | 0 (0 to 8) | 0.000 | 71 (67 to 74) | 106 (84 to 138) | 0.7 (0.6 to 1.2) | 1.8 (1.2 to 2.5) |
| smoke | real | 0 | 0 (0 to 3) | 0.000 | 81 (73 to 93) | 125 (98 to 142) | 1.3 (0.9 to 2.5) | 1.5 (1.1 to 2.0) |
| two-sites | ideal | 0 (0 to 23) | 0 | 0.000 | 321 (315 to 378) | 348 (345 to 449) | 2.4 (1.7 to 15.6) | 7.9 (6.9 to 14.3) |
| two-sites | real | 0 | 0 | 0.000 | 336 (326 to 359) | 375 (367 to 399) | 4.6 (3.7 to 7.6) | 7.4 (5.8 to 9.4) |

Scenarios that the table lacks have not been recorded, and the gate counts their scores as `unrecorded`. To add them, run
`relay lab gate SCENARIOS --record` with a build of a3db64e.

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
