# Three times the main job, on machines

## The question

At 4fe21244, 2,100 peers and 6,000 sessions on 35 machines of 8 cores broke 75 promises. [One cause](waiting-for-a-core.md) was found and mended on one machine, whose 32 cores
700 peers already fill. **Was that all?** Only more machines can split a swarm into shards of full size on real sockets. The job needs about 110 cores at the
5.5 ms a token that one machine takes, and took 13 ms there, so the same 35 machines are the fewest that give an answer which can be compared.

The second question: does that swarm keep its promises when two machines lose their power at the peak, and a region is really cut off for 30 s?

The seeds were named beforehand: 9104, which failed before, without faults, and 9105 and on with them. A run with faults is judged by the scenario as it stands, which excuses no wait
under `capacity` and allows 0.1% of refusals. It is also judged as `region-cut.toml` is, with `capacity_stalls` and 10%.

The first run with faults left a third: **on what do asia's client processes spend their CPU in the cut, and for a minute after it?** The simulator charges nothing for plans, signatures or the DHT's own work, and one machine
cannot hold four shards of processes. Thirteen machines can, with all the peers and only asia's sessions.

## The answer

**The collapse is gone, and neither target is met.** No token was wrong in any of the four full runs, with 55,235 sessions. Two further faults were found and mended: [peers that always answer late](standing-delays.md), and
clients that plan without end in a shortage.

The scenario is `lanternfish.toml` with three times its peers, sessions and vanishing peers, and 7,500 clients, run with `--settle-s 60` as [docs/HOSTS.md](../docs/HOSTS.md) describes. Each run had fresh virtual machines, whose
traffic passed through tunnels. Those took about 1.6 of a machine's 8 cores, and the hypervisor took up to half of some machines. So timers ran late, and two runs differ by more than their builds.
"Before" is 3971e88f with [the uplink's budget](uplink-budget.md). "After" is b8e5c67f with both mends, so changes to the planner also lie between. These are all the runs.

| without faults, seed 9104 | 4fe21244 | before | after | target |
| --- | --- | --- | --- | --- |
| broken promises | 75 | **17** | **1** | 0 |
| pace p50 / p99, ms | 488 / 648 | 350 / 398 | 367 / **431** | 420 |
| longest wait, s | 18 | 14.3 | 10.1 | |
| `pause_p99`, s | 4.8 | 6.9 | 5.4 | |
| tokens a second | 11,410 | 16,958 | 17,001 | |
| CPU a token, ms | 13 | 5.9 | 6.1 | |
| routes a session | 26 | 6.6 | 6.8 | |
| timers late, p99 of the worst machine, ms | 70 | 19 | 23 | |

27 machines ran peers, and 8 clients. In both runs, what broke did so while the hypervisor took 55% of one machine. Why the pace is worse after is not known: half of what the slowest sessions lost is distance, which includes the tunnels.

With faults, 27 and 8 were dealt out otherwise, to give asia 5 and 3. Two machines with 168 peers fell silent and lost their power at 131 s, for 32 s. Asia was cut off from 213 to 243 s.
Those times are from packets that all machines sent each other ten times a second. The cut came 1.8 s later than it was ordered, and judged by the order's time, four true routes looked false.

| with faults, seed 9105 | before | after |
| --- | --- | --- |
| broken promises, as the scenario stands | **3,851** | **2,369** |
| with `capacity_stalls`, and 10% of refusals | **2,232** | **792** |
| of those, at the loss of power | 0 | 12 |
| long waits, silent waits | 313, 418 | 51, 0 |
| false `no_holder`, false `repairing` | 684, 77 | 223, 221 |
| sessions that were overtaken | 740 | 297 |
| `heal_max`, s | 86 | 22 |
| timers late, p99 of the worst machine, ms | 1,966 | 205 |

At the second loss of power, the hypervisor was taking 30 to 50% of one of the clients' machines in that region.

**The scenario as it stands cannot be kept in that cut.** Asia's 1,580 sessions run abroad, where round trips are shorter. At about 550 rows each, its 315 peers' compute and uplinks need some 28 s to replay them all.

## What swamped the clients

Asia's client machines dialed 2,500 times a second and ran out of files, so the first guess was handshakes and the DHT. **A profile showed plans:** 52 to 63% of the CPU, against 4 to 10% for handshakes.
The search itself took only 4 to 9%. The rest went on asking, for each of up to 2,100 holders, how many suspects lie near it and how often its machine had been tried. Each plan brought refusals, and each refusal a plan.

- Suspects beyond sixteen count at the nearest place of their region (`health/outage.rs`). Tries are not counted for a holder beyond the cut, nor further than matters.
- A session that has been turned away rests between plans, for as long as the client's lag makes it wait for answers. A client that is on time does not rest, which is what [an earlier back-off](heal.md#tried-and-not-kept) lacked.
- The dials that tell holders of a starving session have a budget, and clients take the holders in different orders.

The three were measured only together, on 13 machines, with asia's 1,500 sessions alone and prompts of 400 tokens. "After" was a development build here.

| with `capacity_stalls` | before | after |
| --- | --- | --- |
| broken promises, of time, notice and admission | 1,514 | 24, of which 16 before the cut |
| `heal_max`, s | 51 | 8.5 |
| timers late, p99, ms | 1,835 | 160 |
| connections of a client machine, 6 s after the heal | 62,000 to 82,000 | 39,000 |

The changed timings made one simulated heal let a newcomer go first, at a round trip of 600 ms. Its probation lasted for the seven round trips of an ordinary return, and a session behind its neighbours' rows took nine.
The peer had by then known for 3 s that the session starved. Such a claim now sends newcomers on probation away.

## What is left

- **The heal at full size.** Nine in ten of the 792 came after it. Asia's client machines then dialed 4,000 to 6,000 times a second, were 94 to 100% busy, and retransmitted up to 30% of their segments.
  Which dials those are was not counted. Probes of a session's own suspects, searches for holders and reads of the DHT draw on no budget.
- A client whose process is on time, on a machine whose network is not, cannot tell that from silent peers.
- A search for holders takes in every shard's adverts, although the client's own shard had four or more holders of each block on its side.

## `region-cut-sharded`

It was not run in full, so its record of 83 stands. A quarter of it (1,625 peers, and asia's 125 sessions) had one wait over 10 s, where a tenth of the sessions once had. The median was 6.8 s.
In a world of 270 peers and 75 such sessions, on seed 1, nothing that was tried helped:

| change | wait p50 / longest, s |
| --- | --- |
| none | 5.3 / 8.7 |
| a repair expects the rivals of all its lost hops, and not of the busiest | 5.6 / 10.2 |
| and bears twice the queue | 5.6 / 10.6 |
| or expects its mean quote of unasked peers | 5.5 / 11.8 |
| or replaces only the hops that refused | 6.3 / 10.3 |

By their mean capacities those peers need 3.3 s for the replays, and a chain is granted after about 2 s. The two waits over 10 s that were traced had a hop that became ten times slower halfway, which is [K12](bugs/k12-stuck-batches-and-dead-neighbours.md).
With the two mends that seed has two such waits, of up to 11.2 s, and seeds 2 and 3 have none.
