# Going back to the old chain after a cut

**Decision.** A session keeps its replicas beyond a cut, and when the first of those peers answers again it waits a second for the others
before it plans any replay. Peers hold newcomers back for a second while many of their clients are silent. A client paces its own questions.
**That keeps the promises in the simulator. On real machines, with a hundred clients to a process, a region's heal took 29 to 45 s.** [Later runs](storms.md#on-real-machines) took 5 to 26 s.

| `region-cut.toml`, simulated | broken promises | `heal_max`, s; the target is 3 |
| --- | --- | --- |
| before (4600bb0), seeds 1 to 5 | 48 in all | 7.6 |
| the same with `real_transport` | 933 in all | 13.5 |
| **now, seeds 1 to 5** | **0** | 2.6, 1.3, 3.7, 3.8, 2.2 |
| **the same with `real_transport`** | **0** | 3.4, 4.6, 4.2, 8.8, 2.7 |

"Now" is 1348dec. The rest of this entry is of 0f73665 with 75dce96 and 3283654 picked onto it, where `heal_max` was 1.8 to 7.5 s.
The design was tuned on smaller worlds. In the three worst runs half of the held-up
sessions resumed within 1.7 s, and nine in ten within 2.5 s. Of the 5 to 13 that took over 3 s, those that were looked at had a peer in their chain that
had itself failed, frozen or moved.

```sh
relay lab run scenarios/region-cut.toml --simulate --set seed=2 --set network.real_transport=true --out run
```

## What was wrong

Each row was found by following single late sessions in a world of 120 peers and 200 sessions, with `real_transport`. The figures are that
world's `heal_max` on two or three seeds, after the row's change.

| cause | change | s |
| --- | --- | --- |
| | | 5.1, 7.4 |
| Answers trickle in for a second, since dials repeat their SYN that often. Each brought a plan through the few peers that were back. | Suspects that were silent for about as long as one that is back are *expected back*. Until then, only a chain that needs no replay is taken. A chain's round trips for switching count once, not once a hop. | 5.2, 10.3, 7.0 |
| Each change of plan closed the old replicas that had been wired to a new one, since the user had not seen their feeder. Whole chains of KV cache were lost so. And replays were sent across oceans. | Such a replica is cut back to the rows that it had before. The planner prices TCP's slow start. | 5.3, 3.8, 3.8 |
| A ring runs 32 tokens ahead during the cut. Those 512 KB left in one message on a new connection, the last hop's answer waited behind them, and it was suspected. | Rows for the client start with one and double, and rows from a peer put its deadline off. | 6.2, 2.3, 3.6 |

The first change alone gained nothing with `real_transport`, because the second cause undid it.

## Newcomers at the heal

Nearly all the broken promises were the fifth. A newcomer near its peers had a token 0.8 s after the heal, before most starving sessions could have
finished a dial. No speed of repair wins that race.

| option | against it |
| --- | --- |
| starving clients tell the peers sooner | it takes them a dial, as it takes the session |
| the notice turns back to `repairing` at the heal | it also comes after the dial, and nobody is served any sooner |
| refuse newcomers throughout a cut | three quarters of the swarm would stand idle |
| **a newcomer waits a second while many clients are silent, and gives way if one comes back** | see below |

With 280 peers and 800 sessions, that took the broken promises of two seeds from 101 and 85 to one each, for refusing just over 10%. The price: during a cut, and for up to five minutes after
several clients have vanished together, first tokens come a second later. After a heal newcomers wait 7 to 11 s.

## A gateway with a thousand streams

At the heal each session asked a dozen peers at once. The questions queued on the gateway's own core for seconds, so every peer missed its deadline, and the
sessions opened 10,000 new replicas a second. A client now asks at most 3,300 questions a second, of which 1,000 may be polls.

| 1,000 streams, 300 peers, a cut of 30 s; one simulated core | the last resumes after |
| --- | --- |
| no limit | most had not after 15 s |
| a limit on polls alone | the same |
| on all questions, oldest session first | 11.4 s |
| **and stalled sessions get three quarters of each burst** | **6.2 s** |

As real processes the audit's `busy-gateway` resumes all its streams within 4.4 s. The two rates are constants, from the 75 µs that a message was measured to take.

## Other cuts

`region-cut.toml` with `real_transport` and other events, on seed 6, at the commit of the first table. One run each.

| cut | broken promises | `heal_max`, s |
| --- | --- | --- |
| 5 s | 0 | 4.5 |
| one way, 30 s | 0 | 2.9 |
| 180 s | 1: 11% were refused, and 10% may be | 0: asia had replayed all its sessions within 30 s |
| asia for 30 s, and from halfway us-west too | **2** sessions passed | **13.6** |
| five cuts of 2 to 20 s, 2 to 4 s apart | **287** | no measure: waits run into the next cut |

After a cut of under 8 s connections survive, with full buffers and a window of one segment. The world of `tests/simulation/cuts.rs` then took 3.3 to 5.6 s.
A fresh connection would be quicker, so a shorter `TCP_USER_TIMEOUT` was tried in that world, at 3f8aa6c or just before. The longest wait after a heal, on three to five seeds:

| time-out | a cut of 5 s | cuts of 4, 2 and 9 s |
| --- | --- | --- |
| **8 s** | 3.8 to 4.0 s | 4.0 to 4.2 s |
| 3 s | 1.9 to 2.0 s | 2.8 to 3.4 s |
| 2 s | 2.1 to 2.4 s | 3.5 to 9.3 s |

3 s is too near that cliff, and would also end the connections of any volunteer whose Wi-Fi drops for a moment. So these cuts still miss the 3 s that the test once asked of them, and it asks 10 s.

**The flapping link fails.** Two thirds of its broken promises are a false `no_holder`, 4.5 s into a later cut, and the long waits follow from the clock that this
restarts. The guess was that a client learns from the far side, between two cuts, that its whole region is down. Probing such peers anyway changed nothing (296, with the back-off below).

## A region that can carry its sessions

| one run each, with `real_transport` | sessions in asia | resume after, p50 / p90 / longest | broken promises |
| --- | --- | --- | --- |
| `region-cut-sharded.toml`, at the commit of the first table | 522 | 6.8 / 9.9 / 13.5 s | 45 |
| at 33609ee | 527 | 7.0 / 10.7 / 16.6 s | **75** |
| 700 peers and 240 sessions, seeds 1 to 4 | 37 to 80 | 5.1 to 6.1 / 7.1 to 9.0 / 7.2 to 11.0 s | 1 in all |

**So this misses the 10 s for about a tenth of the sessions.** Finding a chain at home takes 1 to 3 s, and the busiest uplinks then have 3 to 5 s of rows to send. Most of
the last are sessions of a client that has twenty, since peers share their uplinks by client. Sessions are not served oldest first.

`lanternfish-10x.toml`, shortened with `--set measure_s=60 --set tail_s=30 --set events.0.at_s=130`, broke no promise at 33609ee. Its pace was 316 / 369 ms against the main
job's 313 / 339 in the same window, so **`pace_p99` is 9% worse** where 5% is allowed. It took 15 minutes on 8 cores, and 27 GB. Before that commit it could hardly be
run: a new client searched all shards before its own had answered, and then planned among up to 2,048 peers.

## On real machines

The main job's 700 peers and 2,000 sessions on 18 virtual machines in four sites, with the scenario's round trips, as [docs/HOSTS.md](../docs/HOSTS.md) describes. Four ran the
clients, a hundred to a process. Two clocks were set wrong, two machines were paused for 15 s at 127 s, one lost its power for 30 s at 162 s, asia was cut off for
30 s at 212 s, and 2% of packets were lost for 30 s from 272 s. **No token was wrong, missing or repeated.** Timers ran late, so the scores do not count.

| | 95 cores, at 33609ee | 120 cores, with the back-off below |
| --- | --- | --- |
| sessions whose records were checked | all 3,847 | 1,953: those of two of the four regions were lost in copying |
| pace, p50 | 467 ms | 376 ms |
| waits over 10 s at the pause, and at the loss of power | 219, and 61 outside asia | 1, and 18 |
| asia's sessions resume after the heal, p50 / longest | **17 / 29 s** | **20 / 45 s** |
| promises 3, 4 and 5 broken | **743, 932, 76** | **651, 665, 291** |

The first run was short of CPU throughout: its clients' timers ran 30 to 120 ms late before any fault. In the second they ran 2 ms late, and half a second late as the cut began and after it ended.

**A storm of dials is what fails.** Late in the cut, asia's 750 clients had 12,000 dials open, about as many as they had old replicas. Six seconds after the heal they had 78,000, and
74,000 connections, and processes ran short of their 20,000 files. Most sessions were then told `no_holder`, wrongly. Probably a client that is late with the first handshakes cannot prove that the
blocks have holders, pings more of them and reads the DHT, and so gets later still. Which of those dials most was not measured. The simulator gives each client a core, and cannot show it. A limit on
a client's dials is the next thing to try. It has to let near peers through while dials into the cut hang.

**Not run:** 2,100 peers on machines, since the smaller run fails; and `two-sites.toml` on real links, for lack of machine time.

## Tried and not kept

- **Backing off between plans.** In a region that is short of room each plan brings a dozen refusals, and each refusal a plan: twenty a second for every session, and two
  thirds of a simulation's CPU. A rest of a twelfth of the wait so far made that six times fewer. But the longest waits in the 700-peer world went from 10.7, 8.8 and 11.0 s to 13.9, 8.4
  and 11.7 s, two seeds of the fuzzer's tests failed, and the machines healed no sooner. So **waiting is not yet cheap**.
- **Backing off only after a refusal** saved a quarter of the plans.
