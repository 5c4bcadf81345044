# The repairs' tail, and why replays are not striped

**Decision.** Once an alarm has come and the token is overdue, a hop's deadline follows from its quickest answer. A client in another region leaves short replays to the hop upstream. One replay still has one sender.

## The problem

After [alarms](alarms.md), the slowest repairs were traced status by status. *Far* is the main job with 58 peers in one region, 48 blocks, 170 sessions with drafts, clients in all four regions, and a freeze
every 400 s, for 110 s. It is simulated with the real transport. Seeds 1 and 2 were read, and 11 to 14 are reported.

| the replacement | repairs | mean, s | of which until the break was known | over 1.5 s | their mean, s | of which until the break was known |
| --- | --- | --- | --- | --- | --- | --- |
| a warm standby | 1,212 | 0.72 | 0.43 | 47 | 2.0 | 1.49 |
| a cold copy | 46 | 1.47 | 0.39 | 15 | 2.8 | 0.36 |
| a copy that was filling | 28 | 2.06 | 0.57 | 14 | 3.1 | 0.74 |
| a replica with no rows | 176 | 1.76 | 0.53 | 74 | 2.9 | 0.70 |
| a second break, as when the standby was silent too | 57 | 1.88 | 0.50 | 25 | 2.8 | 0.53 |

So the mean warm failover is at [the least that it can take](alarms.md#the-least-that-a-repair-can-take). Two estimates were wrong:

- **A deadline is up to three times the mean answer.** Alarms came 0.1 to 0.3 s into a wait, and the verdict a second later.
- **The choice of a replay's sender left out slow start.** A client 90 ms away took 1.3 s over 165 rows, which the hop upstream sends in about 0.4 s.

## What each change gains

| design | waits over 1 / 1.5 / 2 / 5 s | `pause_p99`, s | what it is aimed at |
| --- | --- | --- | --- |
| before | 379 / 179 / 112 / 14 | 3.9 | |
| the deadline alone | 286 / 155 / 101 / 19 | 3.9 | warm failovers of over 1.5 s: 47 → 20 |
| that, slow start, and an alarm has the hop's standbys asked too | 245 / 103 / 54 / 2 | 3.1 | replays of rows that the client had saved: a median of 0.64 → 0.44 s, and 12 → 4 of about 40 over a second |
| those, and no slow start in the deadline, beside other changes to the planner | 239 / 125 / 87 / 30 | 4.0 | |
| **as it is now**: the deadline and slow start, beside those other changes | 279 / 148 / 91 / 11 | 3.7 | |

The waits of over 2 s are mostly seed 13's, which had 53, 55, 18, 68 and 46. So **no gain in `pause_p99` is shown**. On seeds 1 and 2, the 167 waits of over a second became 124 with the deadline alone,
160 with the standbys asked alone, and 188 with slow start alone.

Two of the four were taken back, and are in the history. With the standbys asked, a cut between peers 200 ms apart was called `capacity`. Without slow start in the deadline, a flapping link was called
`no_holder`. Both were found by switching them off, and not traced further. After a cut TCP really does start slowly.

## The least that a replay can take, and striping

In the third row, 73 of the waits of over 1.5 s had a replay, of 454 rows in the median. That is 0.6 s of a desktop's whole uplink, and 0.12 s of a rig's. A dial, slow start and the
token's own trip add about 0.5 s. They took 1.3 s from the switch in the median, and half of their senders were desktops. So a replay from a desktop is near what one link allows, and a rig's waits for its herd.

| spread over | what it could gain |
| --- | --- |
| several receivers | Nothing on the link, as each needs all the rows at its own boundary. Compute was 26 rows behind the link in the median. |
| the client as a second sender | It had half of the rows in 11 of the 73, and most clients have half a desktop's uplink. |
| the standby of the hop upstream as a second sender | 42 of the 73 needed rows other than at the lost hop's first boundary, which is mostly at its tap, where one replica at most still has them. Each of the other 31 could save up to 0.3 s, if its sender is a desktop. |

That is at most 0.3 s off three in ten of these waits. For it, a replica would have to hold rows beyond a gap in its hash chain, and take rows from a peer that the user was never shown, against invariant 4. It was not built.
A *herd's* replays are spread already: each session draws its own receiver, and the planner may take the standby upstream into the route as its sender.

## What is left

Replays are long because their copies were missing: one repair in ten found none. In the traces the back half's standby had often just been lost, and the front half's, a desktop, then fed a whole herd.
The full main job was not run with these changes.

With their draws, one heal of `so_does_it_where_peers_choose_their_blocks` took 3.26 s, for the 3 that are allowed. Two sessions were back on their old chains 1.4 s after the cut, and then waited 1.8 s more, probably for a
[connection between two peers](bugs/k10-real-cuts.md). Without the real transport, 8 seeds of that world healed within 1.1 s. Before these changes one of the 8 took 3.3 s.
