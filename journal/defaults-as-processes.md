# The defaults as processes: witnesses beside the release's two pipelines

**The question.** Do witnesses keep on real processes what they gain in the simulator? They are quicker and admit nearly everybody, but **one run of three broke 77 promises**, which has not been traced.

The world is a third of `lanternfish.toml`: 35 rigs, 140 desktops, 58 laptops and 667 sessions, with `verified = true`. Processes have no drafts, and 950f130b has no `where_possible`, so both are left out.
Release builds ran in turn on 32 virtual cores. Timers were at most 3 ms late at the 99th percentile, so the scores count. These are all the runs.

```sh
relay lab run third.toml --out run --settle-s 30 --set measure_s=90 --set tail_s=30 --set seed=9911 --json
```

| seed | build | long waits | refused | pace p50 / p99, ms | pause p99, s | first token p99, s | CPU a token, ms | tokens a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9911 | 950f130b | 1 | 82% | 509 / 778 | 2.3 | 15.6 | 14.3 | 1,744 |
| | 7cace6e1 | 0 | 0 | 340 / 519 | 2.2 | 8.0 | 12.8 | 2,119 |
| 9912 | 950f130b | 4 | 86% | 518 / 876 | 5.8 | 13.8 | 15.1 | 1,485 |
| | 7cace6e1 | **76** | 1.0% | 383 / 591 | **16.7** | **22.2** | 13.3 | 1,962 |
| 9913 | 950f130b | 0 | 90% | 586 / 781 | 3.4 | 21.1 | 16.5 | 1,451 |
| | 7cace6e1 | 0 | 0 | 389 / 626 | 3.8 | 12.5 | 13.6 | 1,982 |

Each run that refused anybody broke one more promise by that.

- **The loads differ.** The release kept about 505 to 550 sessions open, and the refused ask again, which swells its share. Its paces are those of 81 to 127 sessions.
- **The 76 waits followed the loss of the three busiest peers**, of 233 here and not 700. That looks like [`herd-defaults` on seed 2](witnesses-compared.md#what-is-left), where sessions lose two of their three replicas of a block. The histories were not kept.
- **It is not the largest share that 32 cores carry.** They were 59% to 76% busy.
- With so short a window most paces are extrapolated. The host took 372 s and 78 s of CPU from the release's first and last runs, and under 14 s from the others.
