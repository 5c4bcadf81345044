# The verified main job's pace

## The question

Verified, the main job's slowest sessions have routes across regions for most of their time. **Why do they leave home, and where do witnesses and spares take what hops need?**
A third of the job has only one or two rigs a block in a region, and so crosses regions for other reasons. The whole job needs about 80 cores as processes, and over an hour as a simulation. So it runs on machines.

## Where the time goes

All are real processes on virtual machines of 8 cores, each with about 30 peers and their region's clients, and with emulated delays and links. The scenario is `lanternfish.toml` with `verified` and `where_possible`,
and no drafts. [The limit](verified-roofline.md) on pace is 246 ms, and an idle chain takes 293.

| half, 90%, 99%, the last | b340d32f, seeds 7201 to 7203, 20 machines | bd3898c7, seed 31001, 24 machines, `--hashed` |
| --- | --- | --- |
| pace, ms | 371, 414, **520**, 686; 376, 424, **520**, 686; 354, 388, **479**, 579 | 357, 426, **599**, 851 |
| first token, s | 2.4, 5.1, 13.9, 22.9; 2.5, 4.8, 9.6, 16.9; 2.3, 4.6, 9.2, 14.8 | 2.5, 5.4, 10.6, 19.3 |
| a trip, ms: computing, queues, uplinks, distance and the rest | 128, 47, 19, 172 | 128, 44, 18, 146 in the quicker half |
| the same for the slowest | 146, 64, 21, 325 | 151, 52, 21, 389 |
| their time with a route across regions | 80 to 92% | 69%, against 6% in the quicker half |
| refused | 1.0%, 0.6%, 0.3% | 0.3% |
| other broken promises | none | 4, while one machine's timers were 84 ms late |

Hops have 85% of their blocks on rigs, as at the optimum. Witnesses have 15 to 25% there, for 4%. At 200 s the rigs' KV caches are 70 to 85% full and the desktops' 35 to 45%, so no region lacks room.
A rig's uplink is half busy: 28% of its rows fill replicas in the background, 26% keep standbys current, 25% are steps, and 13% are prompts.

## The answer

**They did not leave home for lack of room, or for a price.** A build that logged every plan showed it. A newcomer's first plan had 690 holders to choose from, and next to none of those plans crossed regions.
The plans after a refusal had far fewer, and the fewer they had, the further they went.

| holders to choose from | under 100 | to 200 | to 300 | to 400 | more |
| --- | --- | --- | --- | --- | --- |
| plans | 389 | 815 | 715 | 500 | 1,963 |
| across regions | 38% | 21% | 15% | 3% | under 1% |

[A guard against crowds of identities](bugs/planner-peers-on-one-machine-are-passed-over.md) had taken the rest away, since several of the session's peers shared a machine. The lab on machines makes that the rule.
In a real swarm it takes a volunteer with three GPUs, or three peers behind one relay. The simulator gives each peer its own address, which is partly why its tail was so much shorter.

That run was itself spoilt: one machine's timers were 385 ms late and five others' over 50, and it broke 226 promises, with a `pace_p99` of 1,442 ms. The table has only its plans before 205 s.

## What each change gained

One run each, of seed 31001, on 24 machines each. The records of a quarter of the machines were lost, so all four rows have only the sessions of the same 17, which leaves out asia's clients. Their promises could not be checked.

| | pace: half, 90%, 99%, ms | first token: half, 99%, s | routes a session | the worst machine's timers, ms late |
| --- | --- | --- | --- | --- |
| bd3898c7 | 355, 425, 585 | 2.4, 10.4 | 6.2 | 84 |
| tries count only where they have cost time | 351, 431, 546 | 2.6, 11.5 | 5.3 | **369** |
| and [trailing witnesses leave the downlink to prompts](bugs/admission-a-prompt-shares-a-downlink-with-trailing-witnesses.md) | **334, 372, 406** | **2.2, 8.5** | 4.4 | 26 |
| and witnesses pay three times as much for a busy peer: not kept | 345, 381, 432 | 2.5, 10.1 | 4.4 | 32 |

The second run had a starved machine, so these do not tell the first two changes apart. The logs do show the first by itself: the median plan had 680 holders, for 300, and 2 to 9% crossed regions, for 17%.

## Wrong guesses

- **That witnesses take the room that hops need, and should go abroad.** They mostly avoid rigs already, and their chains already take 300 ms in distance. The linear program values going abroad at 1 ms.
- **That a shallower swarm would show the same tail cheaply.** With 32 blocks that are each three times as heavy, the slowest sessions wait for a crowded region's compute, and a run costs nearly as much as a third of the job.

## With all the changes

**Does the verified main job now keep its promises at full size, and how near is it to its targets?** One machine cannot run it. Seeds 33001 to 33003 were named beforehand, each for 32 machines, with the seeded model.

**No: all three broke promises, and every target is missed.** No token was wrong, of 3.2 million. These are all the runs, of 9d9b9875's protocol.

| half, 90%, 99%, the last | seed 33001 | 33002 | 33003 | target |
| --- | --- | --- | --- | --- |
| pace, ms | 376, 424, **527**, 567 | 393, 513, **777**, 3,041 | 407, 542, **794**, 1,289 | 320 and 370 |
| first token, s | 2.6, 5.3, 9.7, 16.8 | 3.7, 7.6, 14.5, 24.4 | 2.9, 5.7, 11.3, 15.8 | 8 at 99% |
| a trip, ms: computing, queues, uplinks, repairs, distance and the rest | 131, 43, 20, 5, 183 | 130, 44, 20, 9, 198 | 128, 43, 20, 17, 211 | |
| the same for the slowest 1% | 144, 51, 21, 16, 356 | 146, 52, 21, 257, 847 | 143, 59, 27, 182, 553 | |
| the route's own distance in the quicker half; in the slowest 2%, ms | 111; 164 | 106; 180 | 121; 149 | |
| CPU a token, ms | 13.8 | 13.8 | 14.3 | 9 |
| refused | none | 0.5% | 0.2% | 0.1% |
| broken promises; of them long waits | **43**; 26 | **330**; 146 | **25**; 21 | 0 |
| the worst machine's timers, ms late at 99% | 74 | **1,409** | 80 | 5 |

The hypervisor took 14 to 15% of the machines' CPU on average, for 3 to 7% in the runs above, and over half of the machines' timers were too late for the lab to count the scores. The old build did not run beside these,
so **they do not show whether the changes or the machines broke the promises.** In each run the long waits begin together: at 50 to 80 s, 110 to 130 s and 190 to 210 s. They were not traced, and nor was a pause of 127 s on seed 33002.

What does not depend on the machines is the routes. The slowest sessions' routes are now 150 to 180 ms long, for 223.

## Old and new in turn, on a quiet machine

A third of the job as processes on 32 cores: 233 peers and 667 sessions, verified where possible, scored for 90 s. These are all the runs, and their timers were on time. All peers have one address there, so the change to tries plays no part.

| seeds 32101 to 32103 | bd3898c7 | 9c1add7e |
| --- | --- | --- |
| broken promises | 0, **1**, 0: 6.9% were refused | 0, 0, 0, and nobody was refused |
| CPU a token, ms | 12.7, 14.5, 13.8 | **9.1, 11.4, 10.6** |
| `first_token_p99`, s | 10.0, 18.6, 15.6 | **7.7, 10.6, 8.8** |
| `pace_p50`, ms | 326, 384, 370 | 340, 363, 334 |
| `pace_p99`, ms | 459, 570, 506 | 479, 537, 545 |
| the longest pause, s | 6.4, 3.4, 4.8 | 3.1, 4.9, 7.3 |
| tokens a second | 2,149, 1,937, 1,998 | 2,100, 2,036, 2,140 |

CPU and first tokens are better on every seed. The pace has not gained, and its 99th percentile is worse on two.

## What the gate shows besides

Each is one simulated run. `herd-defaults` is clean, and broke 8 before. `agents-defaults` breaks 10 for 12, but **refuses 16% for 2%**, probably by [the deadline](full-swarms.md).
Three counts rose, and none was traced: `chats` breaks 5 for 2, `agents` has 3 long waits for 2, and `shared-cores` has one of 11 s on seed 3, and none on ten further seeds.

## What stands in the way

- **The pace is near that of an idle chain of such peers.** In the quicker half a trip is 128 ms of computing, 44 of queues, 18 of uplinks and about 105 of distance, which is 295. The limit of 246 needs nearly all hops on rigs, and those
  with short batches. Rigs also carry 15% of the witnesses' blocks and as many warm standbys as witnesses. Tripling what a witness pays there gained nothing.
- **The tail is faults.** A session has about 27 replicas, so a freeze or an exit strikes it about every 45 s. Each failover may take a spare abroad until the next review, and each move refills standbys.
- **On machines, it is the machines.** One that is starved for seconds is 3 to 5% of all peers, and holds up nearly every session of its region. No run there had all its timers on time.
- **A session has 18 witnesses for 9 hops**, since a desktop holds less than a rig's hop, and each costs messages. Witnesses across hops' ends would need about 13, and make disputes wider.
