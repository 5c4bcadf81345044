# Packet loss between regions

**Decision.** Both of two designs. A few peers measure what a path between regions carries, and clients then keep bulk at home. That needs
nothing of the system, and it is all that the planner and the simulator count on. Where Linux offers BBR, a socket also switches to it while
it is full and has lost packets, for the bulk that crosses anyway.

## The problem

The cost model priced a row by its sender's link. At a loss of 0.3%, one CUBIC connection between regions carries about 4 Mbit/s whatever
its links, so prompts and replays were sent over paths that needed minutes. `lossy.toml` broke 2 to 20 promises a run, and the main job 411.

## Real sockets

Two nodes of `crates/net`, a link of 100 Mbit/s with a queue of one round trip, and the loss in both directions. A step of 16 KiB goes every 330 ms:
alone for 30 s, beside bulk that is offered at 87 Mbit/s for 30 s, and alone again. The delays are one way, so 35 and 100 ms are the least.
These are single runs on a heavily loaded machine.

```sh
sudo scripts/lossy-path.py --round-trip-ms 70 --loss 0.003 -- cargo test --offline -p relay-net bulk_and_steps -- --ignored --nocapture
```

| round trip, loss | congestion control | bulk, Mbit/s | steps before, ms: p50 / p90 | beside bulk | after |
| --- | --- | --- | --- | --- | --- |
| 70 ms, 0 | CUBIC | 87 | 50 / 50 | 43 / 47 | 37 / 38 |
| | BBR always | 86 | 57 / 58 | 42 / 47 | 37 / 40 |
| | BBR while full | 85 | 49 / 50 | 42 / 46 | 37 / 39 |
| | **BBR while full, after a loss** | 87 | 50 / 53 | 44 / 49 | 37 / 38 |
| 70 ms, 0.3% | CUBIC | 3.6 | 78 / 108 | 383 / 582 | 78 / 109 |
| | BBR always | 85 | 56 / 57 | 84 / 113 | 93 / 126 |
| | BBR while full | 84 | 77 / 113 | 92 / 119 | 37 / 40 |
| | **BBR while full, after a loss** | 84 | 78 / 114 | 93 / 117 | 38 / 42 |
| 200 ms, 0 | CUBIC | 84 | 137 / 137 | 107 / 113 | 103 / 104 |
| | BBR always | 81 | 155 / 155 | 109 / 116 | 102 / 106 |
| | BBR while full | 83 | 136 / 137 | 107 / 111 | 103 / 103 |
| | **BBR while full, after a loss** | 84 | 137 / 139 | 107 / 111 | 103 / 103 |
| 200 ms, 0.3% | CUBIC | 3.6 | 176 / 179 | 932 / 1,841 | 210 / 670 |
| | BBR always | 53 | 153 / 158 | 284 / 337 | 103 / 106 |
| | BBR while full | 52 | 210 / 291 | 281 / 342 | 210 / 338 |
| | **BBR while full, after a loss** | 53 | 202 / 231 | 279 / 323 | 102 / 105 |

Keeping bulk at home leaves a far connection as in CUBIC's "before" column. BBR carries 15 to 23 times as much, and the steps beside that bulk wait a
third or a quarter as long. Waiting for a loss leaves a clean connection exactly as it was, which is what the simulator was calibrated on.
The rows that are not bold came from changing the choice in `transport/lossy.rs`.

**Why BBR is not enough.** Only Linux has it, and an ordinary user cannot load its module. It is the sender's choice, so a swarm is always mixed. Steps
beside bulk still wait for each retransmission. So the simulator keeps CUBIC's charges, and is now pessimistic for a lossy swarm that has BBR.
A probe is kept off BBR, since its figure is used for peers that lack it.

**The probe, between two `relay serve` on the same paths.** Round trips for 16 KiB, one figure from each end; Mathis's formula gives 0.5.

| | 70 ms | 200 ms |
| --- | --- | --- |
| no loss | 0 and 0 | 0 and 0 |
| 0.3% | 0.34 and 0.58 | 0.37 and 0.46 |

## Keeping bulk at home

About seven peers of a shard each send one far peer up to 32 MiB in half an hour, at up to 25 Mbit/s and a quarter of the slower link. Filler takes only
an idle uplink, and a probe is given up if rows come to share its connection. A swarm with no round trip of 40 ms sends none.

A client charges the median figure to every row of bulk between regions. It also charges a far last hop for the client's other sessions that end
there, since three of them fill one connection at 200 ms. Without that, eight sessions of one client all chose the fastest holder and paused for
over 10 s (`tests/simulation/loss.rs`).

Simulated with `real_transport`. "Before" is dc66259, and the trial was a first version of this design, without the charge for last hops.

| broken promises at 0.3% | before | the trial | seeds of those | now | seeds |
| --- | --- | --- | --- | --- | --- |
| `lossy.toml` | 4, 19, 2, 20, 10 | all 0 | 104 to 108 | all 0 | 1 to 5, 104 to 108, and 1 with gossip off |
| `documents.toml` | 21, 27, 29, 18, 21 | all 0 | 104 to 108 | all 0 | 1 to 5 |
| `two-sites.toml` | 1, 2, 4, 0, 1 | all 0 | 104 to 108 | 0, 1, 0, 2, 0 | 1 to 5 |
| `long-prompts.toml` | 69, 22, 71 | 0, 1, 1 | 101, 104, 105 | 0 | 1 |
| the main job | 411 | 13 | 101 | 0, 0 | 101, 102 |
| its `pace_p99` / `pause_p99`, ms | 576 / 29,235 | 348 / 8,992 | 101 | 340 / 3,122 and 329 / 3,590 | 101, 102 |

The three waits in `two-sites.toml` were of 10.0 to 11.8 s, after the loss of a peer. On seed 2 it was a herd within one region: over 50 sessions lost the
same peer, and most turned to one holder. The scenario fails in that promise without loss too.

| without loss: before, and now | seeds | broken promises | median `pace_p99`, ms | median `pause_p99`, s |
| --- | --- | --- | --- | --- |
| `two-sites.toml` | 1 to 10 | 14 on one seed; 13 on two | 326; 330 | 2.4; 2.2 |
| `documents.toml` | 1 to 5 | 0; 0 | 386; 382 | 8.9; 6.0 |

In five worlds without loss all 41 probes gave exactly 0, which leaves every price as it was. The filler still makes each run another history.
All these runs but the ten seeds of `lossy.toml` predate [Reno's first slow start](slow-start.md), as does the table of real sockets. Its bold rows were repeated
afterwards, with the same rates of bulk to within 2 Mbit/s.

## On real links

`two-sites.toml` at 0e9f3e2, with its own seed, once each way. Each of the 120 peers had a virtual machine of two cores and a link of 100 Mbit/s, and the clients had eight machines of 300 Mbit/s.
The round trips were the scenario's, the MTU was 1,500, CUBIC was the default and BBR was available. The loss was between the sites, in both directions. The simulation has `real_transport`.

| ms, p50 / p99 | broken promises | pace | pause | first token |
| --- | --- | --- | --- | --- |
| **no loss, machines** | **0** | 304 / 325 | 769 / 1,091 | 1,408 / 4,307 |
| simulated | 0 | 286 / 310 | 786 / 1,293 | 1,297 / 6,596 |
| **0.3%, machines** | **0** | 308 / 325 | 856 / 4,177 | 1,461 / 4,356 |
| simulated | 0 | 286 / 300 | 760 / 1,872 | 1,379 / 5,353 |

The simulator's pace is 5 to 8% too fast, where 5% is allowed. Its other medians are within 12%, and two of its four 99th percentiles miss the 30% that is allowed. Each of those is about the second largest of 130 sessions.

Two earlier runs with loss broke no promise either. At bd9aa11 the pace was 326 / 355. In a trial on 0bf226e with one core to a peer it was 386 / 445, and timers ran 40 ms late: the machines' traffic goes through tunnels that use their cores.

## Other options

The figures of the first three are from a trial on dc66259.

| option | result |
| --- | --- |
| measure only real transfers | no figure may exist before the first failure: `two-sites.toml` broke 10 promises on one seed |
| always assume loss | without loss, `long-prompts.toml` at half size broke 38 promises in nine runs, against none |
| 16 CUBIC connections | 77 Mbit/s at 70 ms and 41 at 200, for many sockets and reordering |
| QUIC | libp2p's offers no choice of congestion control |
| stop probing once seven adverts carry a figure | seven liars would then silence all honest peers, so peers go on at a low rate |

## A probe waits for its dial

A probe used to send at its steady rate from the start. All that it sent during the dial then arrived at once, which in a world with round trips of 6 s filled the receiver's downlink
for 1.5 s and got it suspected. Only the first piece now goes before the dial can have ended. A wrong guess came first: that deadlines allowed for too few readers of a step.
Allowing for three made the test pass, and left as many false suspicions on ten seeds.

## What remains

- More lying identities than there are honest figures can set the median: to zero, which is how the swarm behaved before, or to a loss of 5%.
- One figure stands for all far paths, so one bad path among good ones is not seen. Nor is loss within a region, or loss that began since the probes.
- A swarm has no figure for its first half minute, nor if no two far peers have about 30 Mbit/s at 70 ms, or 10 at 200.
- A region that is short of holders cannot be helped from outside in time, even by peers that have BBR, since the planner does not know of it.
