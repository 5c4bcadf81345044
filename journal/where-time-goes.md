# Where the main job's time goes

The main job at full size: 700 peers and 2,000 sessions, simulated with the real transport and `tail_s=40`, at 0aefd0c2. The last two columns have [the new bids](bids.md).
`scripts/where-time-goes.py` made the figures, from one run each: seeds 9801, 9802 and 9801. Drafts are replayed.

| | unverified | with drafts | at the defaults: verified, with drafts |
| --- | --- | --- | --- |
| **the limit** on pace, ms | 246 | 134, and 169 for prose | no less than with drafts |
| **pace**: half, 90%, 99%, the last | 289, 306, 323, 365 | 184, 197, 231, 279 | 389, 471, 562, 678 |
| the 99% over the limit | 1.3 | 1.4 of prose's | 3.3 of prose's |
| to a route, s | 0.6, 1.7, 3.3, 4.5 | 0.2, 1.3, 2.5, 5.0 | 2.7, 8.1, 15.1, 22.4 |
| to the first token, s | 1.6, 3.2, 5.7, 11.9 | 1.4, 3.1, 5.4, 12.3 | 5.1, 11.7, 17.7, 23.7 |
| the longest pause, s | 0.7, 1.3, 2.2, 3.5 | 0.6, 1.5, 3.4, 5.0 | 1.3, 2.4, 4.5, 7.1 |
| refused | 0 | 0 | 3.3% |

**The limit** is [a linear program](../docs/BENCHMARKS.md#the-main-job) that shares the peers out in fractions, within their KV caches, compute and uplinks, with nothing failing. None has been solved
for verifying. That only adds work, so the limit with drafts holds for it too, and may be too low.

## What a trip waits for

Means in ms, for the quickest 90% of the sessions; and for the slowest 1%.

| | unverified | with drafts | at the defaults |
| --- | --- | --- | --- |
| tokens a trip | 1.0; 1.0 | 2.5; 2.3 | **1.0**; 1.0 |
| computing | 119; 116 | 147; 157 | 127; 129 |
| queues for a batch | 34; 27 | 42; 47 | **82; 144** |
| uplinks | 17; 13 | 30; 31 | 25; 24 |
| repairs and finding a route | 2; 7 | 3; 11 | 11; **84** |
| distance, and the rest: the drafter, or the other chain | 117; **175** | 225; **336** | 160; **336** |
| hops | 9.2; 9.0 | 9.9; 9.5 | 10.6; 11.4 |
| routes that a session goes through | 3.7; 4.4 | 3.0; 4.5 | 7.5; 6.2 |
| chains that cross regions, % | 2; 13 | 4; 25 | **28; 62** |

## What the peers do

The share of the time in percent, for the median peer of a class; and for the one at 90%. They wait for rows in the rest, and use no disk once their blocks are loaded.

| | unverified | with drafts | at the defaults |
| --- | --- | --- | --- |
| rigs, computing | 100; 100 | 100; 100 | 100; 100 |
| rigs, sending | 51; 75 | 77; 88 | 73; 89 |
| desktops, computing | 48; 72 | 79; 95 | 85; 92 |
| desktops, sending | 19; 43 | 45; 68 | 66; 82 |
| laptops, computing | 5; 20 | 10; 34 | 33; 55 |
| laptops, sending | 0; 6 | 2; 21 | 27; 56 |

A peer that computes all the time is not yet full, since a batch takes further rows cheaply. Its uplink fills first.

## Why the last are last

- **Unverified, it is distance.** The slowest have the same compute, queues and hops as the others, and 58 ms more on the way. Faults add 5 ms.
- **With drafts, it is distance again**, and the way of each correction to the drafter and back. Rigs' uplinks are over three quarters busy, so there is no room for more drafts.
- **At the defaults, the machines are busy and the sessions wait for each other.** A token costs 1.4 MB for 0.6. The swarm counts as full, so it sells no drafts. A quarter of all
  chains leave their region, each token waits for the slower of two, and finding a route takes five times as long.

So the defaults are where the time is: 562 ms against 231. The peers must be given less to do, which means one pipeline and fewer copies, and "full" must follow from what repairs need.

## As 700 processes

Unverified, on 32 cores with `--settle-s 30 --set tail_s=60`, the two builds in turn. Timers were 45 to 96 ms late at the 99th percentile, so the promises count and the paces do not.
No token was wrong.

| seeds 9811 to 9813 | 950f130b | 0367da8e |
| --- | --- | --- |
| broken promises | 3, 3, 2 | **18**, 0, 0 |
| of them, a false `no_holder` | 2, 3, 1 | **2**, 0, 0 |
| `pace_p99`, ms | 569, 590, 522 | 745, 518, 449 |
| `pause_p99`, s | 5.4, 5.9, 4.8 | 10.0, 6.2, 5.7 |
| CPU a token, ms | 7.7, 7.2, 7.5 | 8.0, 7.1, 6.9 |
| the cores' wait for their host, s | 175, 178, 72 | 559, 45, 43 |

**This is a miss.** The run that broke 18, of which 15 were long waits, lost three times as much CPU to its host as any other. But it still had false notices, so [the late client's proof](late-proofs.md) does not end them all.
This machine was slower than those of earlier runs, at 7 ms a token for 5.5, and its cores were about 90% busy over a whole run. The gauge's fix did not shorten the pauses here, as it had on a faster one.

The same with the new wire, on a faster machine. Timers were 12 to 23 ms late, so again only the promises count.

| seeds 9901 to 9903 | 950f130b | 01e729c7 |
| --- | --- | --- |
| broken promises | 0, 0, 0 | 0, 0, 0 |
| `pace_p50`, ms | 333, 314, 314 | 338, 337, 322 |
| `pace_p99`, ms | 384, 349, 364 | 389, 376, 355 |
| `pause_p99`, s | 4.8, 5.0, 3.7 | 4.0, 4.4, 2.9 |
| `first_token_p99`, s | 5.5, 6.0, 6.3 | 5.1, 8.3, 5.4 |
| CPU a token, ms | 5.8, 5.5, 5.5 | 5.8, 5.9, 5.6 |

Pauses are shorter on every seed, and the median pace is slower on every seed. The targets of 3 s and 4.5 ms are missed. Since 950f130b broke nothing here either, this does not show that the false notices are gone.
