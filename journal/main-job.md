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
peers, which the scenario makes vanish, held the same ten blocks. That is the herd of `recovery.md`, and the machine
ran 184 ms late while it lasted.

Both have to be mended before this is done: the herd by a design that needs fewer transfers, and the lateness by fewer
messages. A quarter of all messages are copies and standbys' rows, six or seven at a time.
