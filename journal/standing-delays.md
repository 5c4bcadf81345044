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

## A peer that answers by fits and starts

On the next 35 machines the hypervisor again took half of one, and two sessions waited 10.4 and 10.7 s. One went back to the same peer four times in 3 s: that machine's answers were late and prompt by turns, and each prompt one ended the delay.

The simulator shows it if each `delay` event lasts 50 ms, and the next comes as soon as its queue has drained. The world is that of `delays.rs`, with 8 sessions, prompts of 800 and sound uplinks of 100 Mbit/s.
Ten seeds had delays of 0.2 to 1.5 s, and ten of up to 2.5 s. All were used for choosing.

| | runs with a wait over 10 s, of 20 | longest, s | mean of sessions' longest, s |
| --- | --- | --- | --- |
| before | 4 | 16.9 | 2.56 |
| A: a hop that is silent again is blamed for the time since it came back | 2 | 14.0 | 2.35 |
| B: an answer is also late if others answered the same poll. Polls are a second apart, so shorter delays never counted | 4 | 15.5 | 2.54 |
| **A and B** | **0** | **9.5** | 2.24 |
| B, and C: a delay stays charged until the next token | 1 | 10.5 | 2.20 |
| A, B and C | 1 | 11.3 | 2.19 |

A as tried charged an honest hop for time that a liar had cost, and one of 10,000 worlds in `random_worlds.rs` then had a wait over 10 s. With the blame bounded by the hop's own last silence, none had. That form was not run in the worlds above.

**None of these is kept, and the case is open.** [On machines](three-times.md#later-runs) a build with B and the unbounded A broke 191 promises, where an earlier one broke 1, so a413855b took both out: under general overload, more blame means more replays.
But 62963f06, with B and the bounded A, then broke none on the same machines and seed. Each is one run, and the builds differ in other ways too.

## What is left

It takes two late answers to know, so twice the delay. Where a whole chain and its standbys are behind one queue, the standbys are found out only in their turn. That is the 9.2 s.
