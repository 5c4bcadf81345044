# Ten times the main job, on machines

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

## What is left

**The collapse is open, and has no test that is expected to fail.** Nothing was tried against it. TCP backs off on a full link, but each new dial begins afresh, and a client meets silence with more dials.
Dials need congestion control of their own, for a whole process: a window that shrinks when SYNs have to be repeated, with sessions' own hops first. It must tell that from a cut, in which the dials at home still pass at once.
A hundred clients to a process, each with its own budgets, is the lab's doing, but many machines behind one router are much the same.

## Wrong guesses

- That clients which heal well when short of CPU would do so on machines. All their thrift hangs on late timers, and a client behind a full link is on time until its own storm makes it late.
- That the hashed model would let 30 machines do for 35. It spares the peers' CPU, and sends no packet less.
