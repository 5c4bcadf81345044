# Copying a survivor's KV cache in place of a replay

**Decision.** Not built. A copy beats a replay only where compute is slow and links are wide. It would keep the 10 s in none of the runs that have missed them, except on a gigabit link.
The figures here are arithmetic from earlier measurements, and no run.

## The problem

A verified session that has lost one of a block's two replicas still has a whole KV cache on the other. Its next token waits all the same, until a second holder has computed the whole history.
[That takes up to 27 s](bugs/verifying-tokens-wait-for-a-cold-witness.md) for four answers after a quick restart, and [a minute](bugs/k7-cold-replay.md) for a 70B.

The new witness could fetch the survivor's pages. That alone would let a lying survivor choose the witness's state. So both replicas would have to put a running hash of their pages into their receipts before the loss.
The newcomer would check the pages against the last hash that both gave, and replay only the positions after it. Every token would stay verified.

## What each would cost

Llama 3 at 8B and 70B keeps 4 kB for a position in a block: keys and values of 8 heads of 128, in 16 bits.

| for one position in one block | ms |
| --- | --- |
| computing it: [the 70B on eight cores](pooled-70b.md), at 35 positions a second through 27 blocks | 1.06 |
| the same on the emulated peers of the restart | 0.4 |
| the same on the main job's rigs, desktops and laptops | 0.03, 0.05, 0.1 |
| sending it at 20, 100, 200 and 1,000 Mbit/s | 1.6, 0.33, 0.16, 0.033 |
| hashing it, at an assumed 1 GB/s | 0.004 |

| the last session waits at least, s | a replay | a copy at 100 Mbit/s | at 200 | at 1,000 |
| --- | --- | --- | --- | --- |
| the restart: 4 answers of 2,000 positions, 6 blocks | 19 | 16 | 7.9 | 1.6 |
| the 70B: 2 answers of 2,100 positions, 27 blocks | 120, less what their standbys had | 37 | 19 | 3.7 |
| the main job: 1 answer of 1,000 positions, a desktop's 8 blocks | 1.3, for its rows of 16 kB | 2.6 | | |

- **Hashing is cheap** on a CPU: 0.4% of the 70B's prefill, and 1% of the emulated peers'. It would be 13% on the main job's rigs. A GPU's pages would have to be hashed on the card, or read back.
- **The 70B gains above 31 Mbit/s**, but on the 200 that it had, two sessions would still wait 19 s.
- **The main job would lose.** Its repairs are short of uplinks, and 8 to 14 blocks of KV cache are 2 to 3.5 times a row.
- Every kind of cache would need a stored form with the same bits on every device: attention in each format, recurrent states, summaries and trails.

So it is worth building for swarms of CPUs on fibre or a LAN, as one more way that the planner can price.

## The bound without it

After the restart one holder must compute 4 × 2,000 × 6 × 0.4 ms = **19.2 s** before the last answer has a second replica. In any order, only two of the four can be in time.
The measured waits of 9, 15, 21 and 27 s are 6 s apart, where the work is at least 4.8 s. The answers that have resumed take some of the rest.

- **Shortest replay first** would not move the last, and those four are alike.
- **Counting a holder with no KV cache as away** would end the wait after 4 s. It would deliver tokens unverified that are verified today, so it was ruled out.
- **A second spare** needs a fourth holder. Where there is one, [it mends the wait](two-of-three.md).
