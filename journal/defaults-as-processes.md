# The defaults as processes: witnesses beside the release's two pipelines

**The question.** Do witnesses keep on real processes what they gain in the simulator? They are quicker and admit nearly everybody, but **one run of three broke 77 promises**, which has not been traced. [Later that seed broke 270](#again-at-c47a6c3f-and-at-two-fifths).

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
- **The 76 waits followed the loss of the three busiest peers**, of 233 here and not 700. That looks like [`herd-defaults` on seed 2](witnesses-compared.md#what-is-left), where sessions lose two of their three replicas of a block. The histories were not kept. [Simulated](verified-herds.md#larger-worlds), that seed does not show it.
- **It is not the largest share that 32 cores carry.** They were 59% to 76% busy.
- With so short a window most paces are extrapolated. The host took 372 s and 78 s of CPU from the release's first and last runs, and under 14 s from the others.

## Again at c47a6c3f, and at two fifths

The same command, with release builds in turn on 32 virtual cores of an AMD EPYC. Seed 9912 kept its third. Two new seeds had two fifths: 42 rigs, 168 desktops, 70 laptops and 800 sessions. The clients are the main job's.
Timers were under 4 ms late, so the scores count. These are all the runs.

| world, seed | build | long waits | refused | pace p50 / p99, ms | pause p99, s | first token p99, s | CPU a token, ms | tokens a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a third, 9912 | 950f130b | 1 | 95% | 558 / 1,053 | 2.2 | 14.5 | 15.6 | 1,417 |
| | c47a6c3f | **269** | 2.8% | 390 / **1,340** | **28.7** | 16.3 | 14.4 | 2,050 |
| two fifths, 14601 | 950f130b | 6 | 66% | 559 / 1,004 | 3.7 | 16.4 | 15.4 | 1,868 |
| | c47a6c3f | 0 | 0 | 374 / 503 | 3.7 | 14.2 | 13.4 | 2,380 |
| two fifths, 14602 | 950f130b | 121 | 77% | 469 / 723 | 16.2 | 22.2 | 14.4 | 1,982 |
| | c47a6c3f | 0 | 0 | 352 / 454 | 4.0 | 11.8 | 12.8 | 2,447 |

Again each run with a share refused broke one more promise. On 14601 c47a6c3f refused four sessions outside the scored window. At two fifths it kept the cores 78% to 91% busy once loaded, so that is near what they carry.
The host took 47 to 68 s of CPU from each of the release's runs, and 6 to 17 s from the others.

**Seed 9912 is not mended, and this run of it was worse than the first.** One run of each cannot say whether the build or chance made it so. p2, p11 and p30 vanished at 180 s, and the ten waits that were listed all began then.
p2 held 21..35 and p11 60..72. Three of those sessions were read, and each was told `capacity` within 3 s. The first refusal, at 192 s, said that every holder of 21..31 was full.
The longest pause, 29 s, is about all that was left of the run, so some may never have resumed. The histories were not kept.
