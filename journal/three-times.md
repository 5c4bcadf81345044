# Three times the main job, on machines

**Where it stands.** Without faults, 82725992 meets the pace and breaks one promise. A region's cut and its heal still break hundreds. No token was wrong in any run. [Later runs](#later-runs) has the figures.

## The question

At 4fe21244, 2,100 peers and 6,000 sessions on 35 machines of 8 cores broke 75 promises. [One cause](waiting-for-a-core.md) was found and mended on one machine, whose 32 cores
700 peers already fill. **Was that all?** Only more machines can split a swarm into shards of full size on real sockets. The job needs about 110 cores at the
5.5 ms a token that one machine takes, and took 13 ms there, so the same 35 machines are the fewest that give an answer which can be compared.

The second question: does that swarm keep its promises when two machines lose their power at the peak, and a region is really cut off for 30 s?

The seeds were named beforehand: 9104, which failed before, without faults, and 9105 and on with them. A run with faults is judged by the scenario as it stands, which excuses no wait
under `capacity` and allows 0.1% of refusals. It is also judged as `region-cut.toml` is, with `capacity_stalls` and 10%.

The first run with faults left a third: **on what do asia's client processes spend their CPU in the cut, and for a minute after it?** The simulator charges nothing for plans, signatures or the DHT's own work, and one machine
cannot hold four shards of processes. Thirteen machines can, with all the peers and only asia's sessions.

## The first answer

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

## Later runs

Each question was written down before its run. The reference checked all 98,563 sessions' tokens on the machines, host by host, and the other promises were judged on the merged history.

- Tokens have since become cheaper in CPU, and peers keep fewer connections. **Does 9d86995d meet the targets without faults?** The seed is 9106, on the same 35 machines.
- **And does a limit on the replicas that one wait asks for calm the heal?** That is seed 9105 again, with its faults, and with every dial counted by its cause.
- **Is the code with all mends clean?** Its seeds are 9107 without faults and 9108 with them. If 9107 is clean, is `lanternfish-10x.toml`, on seed 9109?
- 9107 was far worse than 9106. **Was that the build or the machines?** 9d86995d runs next, on that seed and those very machines.
- It broke only one promise. **Does 62963f06, which bounds a relapse's blame and mends placement, collapse there too?**
- **And what does 82725992 do, which is without those blames?** Its seeds are 9110 with faults and 9111 without.

| without faults | 9d86995d | b8b3ca6f | 9d86995d | 62963f06 | 82725992 |
| --- | --- | --- | --- | --- | --- |
| seed | 9106 | 9107 | 9107 | 9107 | 9111 |
| set of machines | first | second | second | second | third |
| [blames flapping peers](standing-delays.md#a-peer-that-answers-by-fits-and-starts) | no | without a bound | no | yes | no |
| broken promises | **2** | **191** | **1** | 0 | **1** |
| pace p50 / p99, ms | 326 / 394 | 382 / **495** | 356 / **471** | 343 / **429** | 319 / 382 |
| longest wait by the judge's clock, s | 10.7 | 18.1 | 12.9 | 9.1 | 6.8 |
| `pause_p99`, s | 6.0 | 11.2 | 5.1 | 5.4 | 3.5 |
| CPU a token, ms | 5.5 | 7.2 | 6.7 | 6.2 | 5.0 |
| taken by the hypervisor from 120 to 178 s, mean % | 7 | 13 | 13 | 11 | 5 |
| timers late, p99 of the worst machine, ms | 10 | 53 | 45 | 38 | 12 |

The third set was dealt out as for faults. Its one broken promise was a false `repairing` in a wait of 5.6 s, while the hypervisor took 70% of one machine.
Nearly all of the 191 came when the nine busiest peers vanished. Two full machines then began to retransmit a tenth of their segments, and went on for some 25 s.
Whether the unbounded blame tipped them, or chance did, one run cannot say. Ten times was not run, since no run met both targets. Seed 9108 was stopped 6 s in, because the code had changed.

| with faults | before, from above | with a limit on tries | 82725992 |
| --- | --- | --- | --- |
| seed | 9105 | 9105 | 9110 |
| broken promises, as the scenario stands | 2,369 | 1,497 | **2,019** |
| with `capacity_stalls`, and 10% of refusals | 792 | 194 | **556** |
| of those, at the loss of power | 12 | 10 | 0 |
| long waits | 51 | 15 | 76 |
| false `no_holder`, false `repairing` | 223, 221 | 43, 99 | 251, 90 |
| sessions that were overtaken | 297 | 37 | 139 |
| `heal_max`, s | 22 | 17.7 | 22.4 |
| timers late, p99 of the worst machine, ms | 205 | 152 | 62 |

The middle column also has 9d86995d's savings of CPU, and counters built in. **The last shows that the heal is not mended.** The cut itself broke nothing but the waits under `capacity`. After it, the asian client machine that was looked at
dialed 3,000 to 7,000 times a second and retransmitted 19 to 32% of its segments, for at least 16 s. In the middle run that lasted 6 s, at under 10%. So a heal either tips such a machine into losing packets or does not, and 194 may have been luck.

## Which dials

**The simulator showed repairs, not searches.** In `region-cut-shared-cores.toml` with only asia's 520 sessions and prompts of 430 tokens, three in five of the cut's early dials were for new replicas.
Each session asked for twenty a second, for as long as it waited. A wait now gets 96 free, and then about three a second (`client/pipeline/try_budget.rs`). Meanwhile it may still go back to replicas that it has.

| simulated, seed 1, 10 to 12 s into the cut | before | with the limit alone |
| --- | --- | --- |
| new replicas asked for, a second | 11,483 | 1,377 |
| all clients' messages, a second | 40,859 | 16,464 |
| their dials, a second | 882 | 614 |

It costs a little work. In a quarter of that world, with 32 blocks, 128 of 267 sessions resumed during the cut, against 134.

With the limit, one of asia's three real client machines dialed so:

| dials a second | in the cut | in the 6 s after it |
| --- | --- | --- |
| new replicas for repairs | 596 | 28 |
| telling holders of a starving session | 569 | 378 |
| probes of a session's own suspects | 530 | 327 |
| syncs that search for holders or room | 172 | 234 |
| reads of the DHT | 127 | **1,494** |
| the rest, mostly pings that look for a hole | 409 | 654 |

Dials beside silent connections are not among them. Two further changes came of that run, and were measured only together, in the last column above, **which shows no gain from them**.
A late client asks peers for up to four rounds before it reads the DHT. An overloaded one does not say `repairing` while its hops are only silent: most of the 99 had long resumed at home, and shared a process with the heal.

Not built:

- **One budget for all dials.** The largest part had one cause, and the others' budgets are apart so that none can use up the dials that disprove a hole.
- **Keeping a search within the client's shard.** Those syncs are 7% of the dials, and a shard that is full must be left anyway.

## The least that the cut can cost

The judge's clock starts at the cut, since every block still has a holder in asia. So each held session must have a token within 10 s. If the replays take 28 s, and ran one session after another from the first instant,
about 530 of 1,480 could, or somewhat more if the shortest went first. **So some 900 long waits are the floor**, unless sessions keep copies at home beforehand.
With the limit on tries, 262 resumed within 10 s, 488 within 20, and 709 before the heal. That is under half of the arithmetic's rate, which leaves out the steps of those that have resumed.

## What is left

- **The storm of dials after a heal.** A client's budgets tighten with its timers' lag, and not with lost packets. The last run's dials were not counted by cause.
- A machine that loses packets for 10 s can hold a session up for as long.
- A client whose process is on time, on a machine whose network is not, cannot tell that from silent peers. Hence, probably, the false notices after a heal.
- A waiting session still sends about 35 messages a second, mostly polls of its hops and word that it starves.
- In the middle run, all 37 overtaken sessions were passed by three newcomers, which asked within half a second of the heal and had their first token 13 s or more later.
- That run's long waits at the loss of power were not traced.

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
