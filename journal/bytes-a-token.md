# Most bytes beyond the roofline are second pieces

**Decision.** Nothing was changed: every lever that saved bytes made pauses longer. Only [coding the rows](coded-rows.md) saves any, and no scenario is credited with that.

## The roofline

A *stream* is one row at each of a chain's inner boundaries, for each token and each position of its prompt. With 8.5 boundaries and prompts of 0.29 positions a token, that is 11 rows a token. An unverified session needs two streams,
for its hops and their copies, and a verified one three. The client gets one row more. With rows of 16,384 bytes that is **374 kB, and 558 verified**.

## Where the rest goes

Each row was counted as it was sent, by its reader's role and by whether it was fresh, a draft or part of a history. The first column is [*third*](herd-pauses.md) on seed 12. The second is *sixth* on seed 1, with 260 sessions and witnesses.
Both have drafts, are one run each, and were simulated with the real transport before the tap's relief. At full size a token takes 600 and 958 kB.

| kB a token | unverified | verified |
| --- | --- | --- |
| the roofline | 374 | 558 |
| **second pieces of standbys**: a rig's hop takes two desktops, and so two streams | **116** | **156** |
| **the same of witnesses** | | **146** |
| standbys that are filled again, after a fault or a move, and migrations in the background | 75 | 78 |
| witnesses that are filled again | | 36 |
| wrong drafts | 37 | 30 |
| replays to hops: repairs and urgent migrations | 14 | 17 |
| inputs that the client saves and replays | 7 | 16 |
| all | 623 | 1,039 |

The split between pieces and refills is by arithmetic: it takes each stream's first fill to be its prompt.

## Levers

The main job in one region, unverified, with 58 peers, 48 blocks, 170 sessions and a freeze every 400 s. It is one run each, on seed 1, so only large differences count.

| | kB a token | waits over 1 / 1.5 / 2.5 s | pace p50 / p99, ms | broken |
| --- | --- | --- | --- | --- |
| as it is | 340 | 23 / 5 / 1 | 125 / 157 | 0 |
| `migration=false` | 340 | 34 / 9 / 0 | 127 / 182 | 0 |
| `taps=false`: the second piece always reads the first | 311 | 44 / 12 / 4 | 115 / 142 | 0 |
| `standbys=false` | 275 | 290 / 233 / 143 | 124 / 163 | 22 |

Even with no standby at all only a fifth is saved, since clients then save inputs and repairs replay them. The quicker pace without taps was not traced, and may be worth a second look. No lever was run with witnesses.

These were reasoned about, and not built:

| lever | why not |
| --- | --- |
| opening a copy later | its fill then has the rows that it would have been sent, so only a copy that is never opened saves any |
| one whole copy on another rig | rigs' uplinks and compute are the fullest, and a herd would fall on two or three of them |
| no copy behind a tap | that is just the case that makes [a herd's long pauses](herd-pauses.md) |
| standbys cut as a chain of their own, across the hops' ends | 96 blocks take twelve desktops, for 14 streams today. That is under a tenth of the bytes, and ties each standby to the one before |

**The wrong guess was that migrations and refills are most of the excess.** They are about a third of it, and less when verified. The pieces follow from the swarm: a rig holds twelve blocks, and nearly all spare room is on peers that hold eight.
