# Where the main job stands

`relay lab run scenarios/lanternfish.toml --out DIR [--simulate] --set seed=N`. The idle chain is 293.0 ms, so the
targets are 322 ms for `pace_p50` and 396 for `pace_p99`; `first_token_p99` is to be 8 s at most, and `pause_p99` 5 s.

## Simulated, at 794a396

No promise was broken and nobody was refused. Misses are in bold.

| seed | `pace_p50` | `pace_p99` | `pause_p99` | `first_token_p99` |
| --- | --- | --- | --- | --- |
| 1, `tail_s = 450` | 322 | 377 | 4,690 | 5,698 |
| 2, `tail_s = 450` | 319 | 373 | 4,647 | 5,663 |
| 3, `tail_s = 450` | 320 | 373 | 4,658 | 5,442 |
| 1 | 321 | 377 | 3,806 | 5,698 |
| 2 | 322 | 387 | 4,566 | 5,663 |
| 3 | 317 | 374 | 4,202 | 5,442 |
| 4 | **323** | 366 | 4,674 | 5,825 |
| 5 | **328** | 392 | **5,282** | 5,956 |
| 6 | 317 | 364 | 4,575 | 5,316 |
| 7 | **327** | 391 | **5,995** | 6,826 |
| 8 | 309 | 354 | 4,240 | 5,739 |

Most tuning was done on seeds 1 to 3. `pace_p99` meets its target on all; `pace_p50` sits right on its own.

## As 700 processes

Single runs on 32 virtual cores of an AMD EPYC, seed 1.

| at | `pace_p50` | `pace_p99` | `pause_p99` | `first_token_p99` | waits of over 10 s | `late_p99_ms` | CPU a token | memory |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5a499ae | 341 | 416 | 4,767 | 6,388 | 0 | 6.0 | 4.7 ms | 30 GB |
| b7e7b67 | 334 | 397 | 8,666 | 8,006 | **17** | 7.2 | 4.5 ms | 30 GB |

Every token was exact and in order. Pace at b7e7b67 is within 4% and 6% of the simulator's. But timers ran more than 5 ms
late in both, so **neither run's scores count**, and the second **broke the 10 s promise**. There the three busiest
peers, which the scenario makes vanish, held the same ten blocks. That is the herd of `recovery.md`, and the machine
ran 184 ms late while it lasted.

Both have to be mended before this is done: the herd by a design that needs fewer transfers, and the lateness by fewer
messages. A quarter of all messages are copies and standbys' rows, six or seven at a time.
