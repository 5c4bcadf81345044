# Ten times the main job, on machines

**In short.** The first run collapsed, and led to [congestion control for clients](full-links.md). [2,100 peers on 80 machines](#eighty-machines) then broke no promise while calm, and healed in 7 s.
[7,000 peers](#7000-peers) gave only exact tokens, and missed both other targets: 34 false notices while calm, and a heal of over 31 s.

## The questions

Five cores now [keep every promise in a region's cut](swamped-heals.md), with 240 peers in one shard and 170 sessions. One machine cannot hold more than 700 peers as processes, so these are left to several:

1. **Do 2,100 peers in four shards keep their promises while calm, and what breaks when two machines lose their power and asia is then cut off for 30 s?** [Before](three-times.md), 1 broke when calm and 2,369 with the faults, and the heal took 22 s.
   With the hashed model 30 machines of 8 cores are as busy as the 35 of those runs. Seed 9201.
2. Only if the calm part is clean: **do 7,000 peers and 20,000 sessions, with the seeded model, give only exact tokens, break no promise while calm, and resume within 10 s of a heal?** Seed 9202.

Each is one run of `lanternfish.toml` at that size: calm for 200 s, with its churn and its busiest peers vanishing at 150 s, then the loss of power, and the cut at about 260 s.

## The answer

**The first run collapsed while it was calm, so the second was not made.** No token was wrong, of 1,351,794 in 22,462 sessions. This was the only run, and it took 35 core-hours.

22 virtual machines ran the peers and 8 the clients, with `--hashed --settle-s 60`. Their traffic passed through tunnels. Two machines fell silent and lost their power from 212 to 243 s, and asia was cut off from 272 to 302 s.

| | this run, seed 9201 | [before](three-times.md), on 35 machines with the seeded model |
| --- | --- | --- |
| broken promises while calm | **11,475** | 1 |
| after the loss of power; from the cut on | 4,489; 4,603 | 2,369 in all |
| requests refused, of those measured | 90% | |
| tokens a second, at best | 9,700 | 17,000 on average |
| asia's 577 held-up sessions resumed after the heal, s | median 8.8; 237 took over 10, and some had not by the end, 28 s later | 22 at most |
| timers late, p99, ms: peers' machines; clients' | 6 to 54; 42 to 541 | 23 when calm |
| stolen CPU, mean of each machine, % | 4 to 47. Nine lost over 20, and six of those had spells of 55 to 65 | up to 55 on one |

The figures for the faults say little, since five of the eight clients' machines had collapsed before the cut.

### How a machine collapses

| a machine with 1,200 sessions' clients, by 5 s | until 29 s | 34 | 39 | 49 | from 54 on |
| --- | --- | --- | --- | --- | --- |
| dials a second | 760 | 1,900 | 4,600 | 4,900 | about 5,600 |
| segments retransmitted, % | 0 | 6 | 24 | 56 | 35 to 58 |
| tokens a second | 1,150 | 340 | 100 | 35 | under 20 |

Its tunnel's process then took a whole core, and had dropped 3.6 million packets by 115 s. 25,000 sockets were in `SYN_SENT`, about 20 for each session, and each repeats its SYN every second.
So the clients' own dials kept their link full. Each client saw only silent peers, and dialed others.

The other clients' machines followed at 60, 124, 190 and 251 s, and asia's three in the cut. **None outside asia recovered.** The peers' machines began to retransmit as the storms grew.
What set off the first is not known. Every region had a dip at 30 to 34 s, and one of the peers' machines, with 58% of its CPU stolen, had been retransmitting 30% of its segments since before the start.

[Narrow paths](narrow-paths.md) were new in this build, and gave 11,860 false verdicts. On the first two machines the dials and the loss came first, by about 3 s.

### On one machine

170 sessions' clients share a link that carries so many packets a second, and need about 3,300 when calm. It is cut for 3 s. Five cores are enough, and the clients are not short of CPU.

```sh
scripts/cut-region.py target/release/relay journal/ten-times.toml --out run --cut asia=25..28 --settle-s 20 --packets-per-s 4000 -- --hashed
```

| one run each | packets offered a second, 10 to 50 s after the heal | dials a second | broken promises | false verdicts of a narrow path |
| --- | --- | --- | --- | --- |
| 4,000, with the machines' build | 20,000 to 23,000 | 1,400 to 1,550 | 461 | 76 |
| 4,000, with a build from before narrow paths | 18,000 to 23,000 | 1,300 to 1,500 | 476 | |
| 4,000, with narrow paths mended; a development build | not counted | not counted | 448 | 1 |
| 10,000, with the machines' build | 3,800, and falling | 48, and falling | 5 | 26 |

**So narrow paths were not the cause.** Clients that hear nobody offer six times the packets that they need, and keep that up. A link with three times their need recovers within 10 s, and one with a fifth to spare never does.

## What that left

Nothing had been tried against the collapse. TCP backs off on a full link, but each new dial begins afresh, and a client meets silence with more dials.
Dials need congestion control of their own, for a whole process: a window that shrinks when SYNs have to be repeated, with sessions' own hops first. It must tell that from a cut, in which the dials at home still pass at once.
A hundred clients to a process, each with its own budgets, is the lab's doing, but many machines behind one router are much the same.

## Wrong guesses

- That clients which heal well when short of CPU would do so on machines. All their thrift hangs on late timers, and a client behind a full link is on time until its own storm makes it late.
- That the hashed model would let 30 machines do for 35. It spares the peers' CPU, and sends no packet less.

## The questions again

One machine now [recovers from a full link](full-links.md), with 170 sessions in two processes. It cannot show whether a dozen processes behind one tunnel do, among 2,100 peers. So the first question is asked again, with the same
seed, model and 30 machines, and the second only if the calm part is clean.

That run was not clean while calm, and showed two further faults, both then reproduced on one machine. One was mended: clients took their peers' full links for their own. The other stays: a machine with a hundred peers keeps its tunnel
full once a spell of stolen CPU has filled it. **Is the calm part clean on 80 machines of 4 cores, where a tunnel carries a third as much?** Machines that lose over a fifth of their CPU in a trial are exchanged once beforehand. Seed 9201 again.

That one was clean while calm, so the second question is asked on 240 machines of 5 cores, with the same timeline. They are those of 256 that lose least CPU in the trial. Seed 9202.

## The answers

These are all the further runs. Each had fresh virtual machines, whose processors differed, and whose traffic passed through one tunnel process each. They took 37, 64 and 285 core-hours.
The timeline is the first run's, with its end at 345 s. Cuts are dated by packets that two machines sent each other. Timers were too late for the paces to count.

| | the first run | 30 machines again | 80 machines | 240 machines |
| --- | --- | --- | --- | --- |
| peers; open sessions | 2,100; 6,000 | the same | the same | **7,000; 20,000** |
| model | hashed | hashed | hashed | seeded |
| peers' machines; clients'; cores each | 22; 8; 8 | the same | 58; 22; 4 | 176; 64; 5 |
| machines that lost their power | 2 | 2 | 5 | 8 |
| wrong tokens | 0 of 1,351,794 | 0 of 3,966,433 | 0 of 5,304,344 | 0 of 13,834,127 |
| broken promises while calm | 11,475 | 554 | **0** | **34** |
| after the loss of power | 4,489 | 67 | **0** | 14 |
| from the cut on | 4,603 | 1,790 | 1,241 | 8,429 |
| in all, with `capacity_stalls` and 10% of refusals | | | **0** | 3,061 |
| requests refused, % | 90 | 1.5 | 0.3 | 0.5 |
| tokens a second while calm | 9,700 at best | 10,100 to 16,500 | 17,600 to 18,900 | 48,100 to 53,900 |
| asia's held-up sessions | 577 | 653 | 771 | 3,005 |
| they resume after the heal: median; last, s | 8.8; over 28 | 8.3; 16.4 | **2.5; 7.0** | 6.4; **over 31** |
| those that took over 10 s | 237 | 87 | 0 | 433 |
| pace p50 / p99, ms | | 476 / 850 | 371 / 621 | 468 / 1,324 |
| timers late, p99 of the worst machine, ms | 541 | 82 | 98 | 2,294 |
| machines that lost over 20% of their CPU while calm | 9 | 5 | 6 | 27 |

### Thirty machines again

No clients' machine collapsed. But two of the peers' machines lost over half of their CPU from the start, and a third later. They retransmitted 14 to 30% of their segments, and [one never recovered](bugs/net-peers-keep-their-link-full.md).
A sound machine's tunnel took three quarters of a core. So this run was not calm for an eighth of its peers.

453 of the 554 came in the 30 s after the third machine had fallen sick. Every clients' machine paced its dials then, though it retransmitted 5% at most, and clients rested while they had repairs to make.
How many of those waits the rests caused is not known. The later runs leave the worst quarter of the addresses out.

### Eighty machines

**No dial was ever paced, so this run owes its result to the smaller machines, and not to the congestion control.** It shows only that the control stays out of the way. Six machines were exchanged after the trial.
Of the 1,241, one is the limit on refusals. The others are waits under `capacity` in the cut, which [asia's own peers cannot avoid](three-times.md).

### 7,000 peers

The machine with europe's bootstrap node filled its tunnel within 30 s of the start, and retransmitted 11 to 20% of its segments to the end. All but one of the 34 are newcomers that were told `no_holder` 4 s after they asked, and had their first
token within 5 to 12 s. The other is a false `repairing`. No session had a long wait before the cut.

The heal is a miss. 21 sessions had not resumed when the run ended. With `capacity_stalls`, the run has 176 long waits, 103 silent ones, 240 false notices, and 2,542 sessions that newcomers overtook after the heal.
Dials were paced only just after the heal. One more of the peers' machines lost its tunnels to asia then.
**The heal's cause was not traced, and it was not reproduced on one machine.** Asia's clients' machines had as many sessions as among the eighty, and dialed up to 3,000 times a second in the cut, against 2,000.
