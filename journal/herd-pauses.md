# A herd's long pauses are copies that never filled

> This is not in the product: commit b4d770b6 has it. It raised the long waits of `agents`, seeds 1 to 3, from 2, 1 and 1 to 6, 0 and 2, and with [the search's discount](finding-a-route.md) to 9, 0 and 2, which fails the gate.
> That was not traced. With both, the main job broke nothing on seeds 1 and 2, but its `pause_p99` was 3.0 and 3.3 s and its `pace_p99` 321 and 336 ms, which is no gain. With drafts they were 2.8 s and 241 ms.

**Design.** While a hop's uplink is in debt, the standby behind its tap reads the warm standby before it, if that one's uplink has room (`client/pipeline/tap_relief.rs`). Replays themselves are
as they were. This is for sessions without witnesses: a spare already has [two sources](witnesses.md).

All is simulated with the real transport, and with replayed drafts except in the herd. *Third* is the main job's American west and Asia: 245 peers and 660 sessions, scored for 110 s. *Sixth* is one region, with 117 peers and 330 sessions.
*Rough* has 58 peers, 48 blocks, 150 sessions and a freeze every 150 s. The probes and the switches of the trials are in commit 2410d23c.

## Where the time goes

A lost rig's sessions had new routes after 0.5 s, and its slowest had tokens only after 1.9. Each repair in *third*, seed 12, was classed by what its worst replacement held when it was called on.

| it had | repairs | median pause, s | until it was called | over 1.5 s | over 2.5 s |
| --- | --- | --- | --- | --- | --- |
| all rows, computed | 1,018 | 0.75 | 0.33 | 41 | 0 |
| all rows, not computed | 27 | 0.87 | 0.34 | 1 | 0 |
| some rows | 37 | 1.43 | 0.28 | 18 | 8 |
| **no rows** | 222 | 2.04 | 0.30 | 134 | **93** |

A warm failover is near [the least that it can take](alarms.md#the-least-that-a-repair-can-take), and compute hardly counts. In this run and one of *sixth*, a wait of over 1.5 s for a desktop's replay took 3.4 s on average:
0.3 to call, 0.55 to the first row, **2.1 to send 438 rows**, 0.06 to compute what was left, and 0.4 for the token's trip.

**The links allow little better.** Those rows alone take a desktop 0.57 s, so the pause could be 1.4 s. But a few desktops feed a whole herd. In *rough*, a desktop's replay lasted 1.47 s, of which its own rows had the link for 0.48 and
other replays for 0.41. The steps and current copies of the sessions that it had just taken over were not counted, and must be much of the rest.

So the rows must move before the loss, and they had not:

- **Some rigs' uplinks were full**, for 15% of the time in *sixth*, with up to 5 s of debts. Desktops' were 49% busy. Copies behind a tap had no row after 90 s, mostly those of gateways, whose sessions share one turn. The front standby was warm, and had the same rows.
- **A second fault struck within 10 to 20 s of the first.** The desktops that had taken over still owed their herd's new copies. This is not mended.

## What it gains

Seed 12 was studied, and seeds 11 and 12 ran a form that did not ask whether the front's uplink had room, and wanted it twice as quick. Seeds 21 to 23 are fresh, and ran it as built. Each cell is before → after, one run each. Waits are of the whole run.

| world | broken | waits over 1.5 s | over 2.5 s | `pause_p99`, s | `pace_p99`, ms | kB a token |
| --- | --- | --- | --- | --- | --- | --- |
| *third*, 11 | 1 → 0 | 213 → 155 | 101 → 39 | 4.3 → 2.4 | 247 → 230 | 632 → 645 |
| *third*, 12 | 1 → 0 | 195 → 97 | 101 → 32 | 6.7 → 3.2 | 276 → 244 | 624 → 629 |
| ***third*, 21** | 0 → 0 | 90 → 79 | 46 → 25 | 4.2 → 2.4 | 236 → 243 | 579 → 592 |
| `herd` with 77 peers, 48 blocks and 400 sessions, **21** | 21 → 1 | 94 → 26 | 74 → 9 | 9.9 → 2.9 | 849 → 200 | 297 → 313 |
| **22** | 5 → 4 | 84 → 80 | 64 → 63 | 5.3 → 7.2 | 244 → 212 | 319 → 334 |
| **23** | 0 → 0 | 46 → 38 | 31 → 24 | 3.7 → 3.1 | 190 → 185 | 298 → 301 |
| *sixth*, 1, 3 and 4, the earlier form | none | 24, 0, 34 → 8, 39, 37 | 7, 0, 14 → 2, 21, 11 | 3.5, 1.4, 1.6 → 1.5, 4.0, 1.8 | 288, 223, 212 → 294, 271, 229 | 671 → 681 |

**The smaller worlds show no gain**: *sixth* above, and *rough* below. A change redraws which peer is the busiest, and one fault makes most of a run's long waits. The main job was not run at full size.
`real-links` with drafts has the very same scores on seeds 101 to 140, and breaks nothing.

It costs 1 to 5% more bytes, since a copy that loses its feeder is cut back to the rows that it had from the tap. The share of hops with a current copy rose by 2 to 4 points in *third*, and fell by 1 to 5 in the herd.

## What else was tried

| in *rough*, seeds 1 to 3 together | waits over 1.5 s | over 2.5 s | a desktop's mean replay, s |
| --- | --- | --- | --- |
| before | 357 | 135 | 1.47 |
| a reader lets each repair come up to four times as fast | 327 | 144 | 1.37 |
| a link on which a repair waits asks its dearest price for drafts | 340 | 135 | 1.33 |
| both | 286 | 132 | 1.30 |
| the tap's relief alone, in its earlier form | 351 | 180 | |
| all three | 254 | 115 | |

The two together took a fifth off the waits of over 1.5 s, on each seed. They were not kept: the first overbooks a downlink, which [thin ones](mechanisms.md) do not bear, and the second alone is within the noise.
A reader that shared its downlink by what really arrives might have that gain safely.

| in *sixth*, seed 1, which had 24 and 7 | waits over 1.5 s | over 2.5 s |
| --- | --- | --- |
| only copies that are still filling leave the tap | 49 | 24 |
| fills get half of a reader's downlink beside prompts, and not a tenth | 36 | 17 |
| that, with the tap's relief | 50 | 21 |

## Wrong guesses

- **That a herd waits for its standbys to compute.** Cold copies were 2% of the repairs.
- **That the reader's rate holds replays back.** It often binds, at 40 to 60 Mbit/s of a downlink of 500. But once it is lifted the sender's link binds.
- **That a rig would be less busy without its taps.** It shed two thirds of their steady rows, and was 70% busy for 73. It was full half as often.
