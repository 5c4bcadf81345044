# A newcomer stops choosing

**Decision.** The hops that a newcomer has asked get cheaper the longer it has searched: by half after 3 s. That holds only for sessions with witnesses, since in unverified swarms it gained little, and
[`agents` broke more with it](herd-pauses.md).

## The problem

Verified, the main job took 10 to 15 s to find a route at the 99th percentile. The guess was refusals. But in the first 1,779 sessions of seed 31, which took 2.7, 8.0 and 18.0 s at 50%, 90% and 99%, peers refused
newcomers only about 120 times.

Among 700 peers an advert is up to 90 s old, and a planner takes the best of 57 for each block. Each grant brought its peer's true load, which was worse, so some peer that had not been asked looked better again.
One session with a prompt of 47 tokens went through 219 peers in 12 s, and was refused by none. A round costs 0.5 s, which the planner weighs as 3 ms a trip. And no token starts until both chains have stopped choosing.
[An earlier fix](bugs/admission-a-newcomer-keeps-changing-its-chain.md) asks for a gain of 8%, which old adverts pass with ease.

## Options

A small world shows it: 210 peers in two regions, 64 blocks and 500 verified sessions with drafts, for 75 s. Its adverts were kept as old as among 630 peers. Seed 31, one run each, with the real transport.
Routes are of all sessions, and the rest of the scored ones.

| | to a route: 50%, 90%, 99%, the last, s | first token p99, s | pace p50 / p99, ms | kB a token |
| --- | --- | --- | --- | --- |
| as it was | 1.1, 4.4, 6.1, 7.4 | 11.9 | 227 / 281 | 1,025 |
| peers that have not been asked are as much dearer as those that have turned out to be | 0.7, 3.2, 5.5, 6.8 | 9.9 | 226 / 260 | 1,031 |
| that, and the least gain grows with the wait | 0.7, 3.0, 4.2, 5.1 | 11.1 | 228 / 252 | 1,033 |
| **asked hops get cheaper with the wait** | 1.0, 3.0, 4.1, 4.8 | 9.4 | 233 / 250 | 961 |

Mending the estimate alone leaves the tail, since half of all answers are still worse than the median. A least gain applies only while the whole chain stands, so one refusal sets all hops free.
The last is the shortest, and holds then too. A hop that refuses, falls silent or would make the token late is left as before, and a review can still move the session later.

## In a crowd and in a herd

Both worlds are a sixth of the main job in one region, unverified and without drafts, on seeds 1 to 3. The crowd is 900 more sessions for a minute. In the herd 300 sessions lose their two busiest peers, and then twelve at random.

| | broken promises | refused | first token p99, s |
| --- | --- | --- | --- |
| crowd, before | 0, 0, 1 | 58%, 49%, 58% | 13.5, 18.3, 19.6 |
| with the discount alone | 0, 0, 0 | 59%, 53%, 55% | 16.1, 17.3, 18.1 |
| herd, before | 0, 0, 31 | 0, 0, 7% | 5.0, 3.8, 12.8 |
| with the discount alone | 0, 0, 38 | 0, 0, 7% | 5.0, 3.8, 11.8 |

The herd's third seed has long waits either way. Their rise was not traced.

## What is left

About a tenth of the routes take just over 3 s. That is probably the time-out of a dial to a frozen peer, which was not traced.
