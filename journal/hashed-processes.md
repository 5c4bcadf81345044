# Processes with the hashed model

**Problem.** In a run as processes, the seeded model took 29% of the CPU, and its KV pages about 15 of a peer's 33 MB. The lab charges batches and links by the scenario, whatever is really computed.
So that cost only limits how large a swarm a machine can hold, and makes its timers late.

**Measured** with 90 peers, 96 blocks and 230 sessions on five cores, in release builds, over a steady 25 s of seeds 1 and 2. Like runs differ by about 10% in CPU.

| | CPU a token, ms | a peer, MB | timers late, p99, ms |
| --- | --- | --- | --- |
| seeded | 3.26, 3.36 | 34, 35 | 1.6, 2.2 |
| hashed | 2.40, 2.15 | 15, 15 | 1.2, 1.1 |

**Chosen.** `relay lab run --hashed` is an option, and off by default. It is the lab doing less, and never a gain of the product's: the hashed model has no attention state, so the main job keeps the seeded one.
Every token is still checked, against the model that the history names. `relay lab merge` refuses hosts that differ in it.
