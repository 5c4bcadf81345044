# A peer that always answers late

**Decision.** A client times every answer, also one that a later question has outdated. If a peer is late with a question that was asked *after* its first late answer, its delay stands, and the planner counts it
as stuck for that long (`health/standing_delay.rs`). One answer in time ends that. An answer is late only if other peers have answered later questions, so the client's own queue blames nobody.

## The problem

[On 35 machines](three-times.md) the hypervisor took 55% of one machine's CPU for 15 s. Its peers' timers were only 35 ms late, but it retransmitted 6 to 11% of its segments, and at times heard nothing from the clients' machines for over a second.
Seventeen sessions waited 10 to 14 s, and each had a hop there. They failed over, went back at the peer's next answer, and failed over again.

Any answer cleared a peer of suspicion. A client that polls and repeats has many questions under way, so a peer with a delay of seconds gives a steady stream of answers. Nearly all are outdated, and were therefore not timed.
To the planner such a peer was sound, idle, and had every row.

## Making the simulator show it

| fault, to a third of the fastest peers | longest wait, s |
| --- | --- |
| cuts of 0.5 to 1.3 s, with 0.1 to 0.3 s between them | 1.6 |
| all that they are sent comes 3 s late, from one moment on | 3.4 |
| **that delay builds up over 4 s** | **18.9** |

So the lab has a `delay` event. A sudden delay looks like a death, and the session is gone before the first late answer. A delay leaves dials and TCP's own timers alone, which the real queue did not.

## Options

65 peers, of which 5 are delayed, 96 blocks and 50 sessions, with the real transport. Seed 1, one run each: the longest wait that ended, in s, and tokens a second.

| delay, and the time in which it builds up | before | only the latest question and pings are timed | **every answer is** |
| --- | --- | --- | --- |
| 0.7 s in 2 s | 4.6; 126 | 4.5; 143 | 4.4; 171 |
| 1.5 s at once | 5.7; 186 | 1.8; 200 | 1.4; 199 |
| 1.5 s in 4 s | 7.7; 140 | 8.3; 168 | 3.7; 189 |
| 3 s at once | 3.4; 196 | 3.2; 197 | 1.4; 198 |
| 3 s in 4 s | 18.9; 177 | 14.0; 185 | 3.4; 197 |
| 5 s in 12 s | 6.9; 173 | 14.3; 185 | 2.5; 197 |
| broken promises in all | 5 | 4 | **0** |

The last column also lowered the margin of "late" from 500 to 300 ms beyond two round trips, and a few changes to the planner lie before it.
The world of `tests/simulation/delays.rs` was not used for tuning. Its seeds 1 to 6 broke 2 to 6 promises each before, with waits of 18 to 19 s, and none after, with 5.7 to 9.2 s.

Not built: keeping the peer a suspect until it answers in time, since a block's only holder would then be called a hole. Counting the first late answer would keep sessions from their old chains at every thaw and heal.

## What is left

It takes two late answers to know, so twice the delay. Where a whole chain and its standbys are behind one queue, the standbys are found out only in their turn. That is the 9.2 s.
