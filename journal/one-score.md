# One score decides whether a peer moves

**Problem.** A serving peer had five ways to move: by worth, by a [slide](sliding.md), towards one chain beside pinned peers, towards two chains, and to be a second holder.
They were tried in a cascade, which was written once to choose a move and once to check it. Two more rules, in the phases, kept a peer where it was for its sessions. Each had come from one world, and nothing said that together they came to rest.

**Decision.** A peer moves only if that lowers one tuple (`placement/score.rs`), and takes no block's last holder away.

1. Moves to go until every block has a holder, and then the blocks that have none.
2. Whether the move harms one of its sessions: one that is stalled or too long for the holders that stay, or any if the move is not worth its replay.
3. The same as 1, for second holders. Moves to go count only in an idle swarm.
4. Worth, which must rise by a factor.

Moves to go come from one search (`placement/search.rs`). With them, a step that gains nothing by itself lowers the score, and one that fills a part of a hole but bars the way to the rest raises it.
An intent is checked by the same function, with the lower ids' intents applied. Worth is each peer's own view, so only the other parts promise rest. A property test covers the whole.

## Options

A toy swarm with no sessions' traffic: 100 worlds of 3 to 32 unequal peers on 48 blocks, which lose a quarter of their peers three times, 180 s apart. *Thin* is the time in which a block had one holder in spite of the memory for two.

| | moves | blocks loaded | hole open: median, longest, s | thin, s |
| --- | --- | --- | --- | --- |
| idle, before | 724 | 2,671 | 11, 45 | 649 |
| any net gain in second holders counts | 703 | 2,936 | 10.5, 29 | 601 |
| and no search with the memory for three chains, as before | 703 | 2,936 | 10.5, 29 | 601 |
| **a gain counts only if no block loses its second holder** | 660 | 2,439 | 11, 30.5 | 593 |
| with sessions, before | 468 | 1,817 | 16, 102.5 | 1,080 |
| **with sessions, after** | 416 | 1,721 | 15.5, 48.5 | 1,080 |

The limit of three chains changed nothing, so it went.

**Wrong guess:** that the plain count of thin blocks would do. Peers then traded some thin blocks for slightly fewer, at a download each, and one swarm still moved after 150 s.

**Slides could not go altogether.** The search ends at 24 peers, and 32 peers of three blocks must close a hole too. There the holders keep their order and close ranks. That is one more way for the score to judge, and no rule of its own.

**A mover may be unable to move.** An independent test filled the disk of the one peer that the search named, and a hole stayed that its neighbour could have closed. Before, each slid by itself.
Only that peer knows, so its advert now says `pinned` for as long as it keeps away from a fetch. The named peer also fetched a block that its neighbour had on disk,
so each peer now weighs its own slide over a hole too.

## In the simulator

Means over seeds from 8401 on, before and after. The main job had 200 sessions, no events and 40 s measured.

| | seeds | with the same scores | `pace_p99`, ms | moves | broken promises |
| --- | --- | --- | --- | --- | --- |
| `friends` | 11 | 4 | 290, 287 | 9.2, 7.8 | 0, 0 |
| `friends-defaults` | 10 | 5 | 529, 527 | 5.7, 5.6 | 2.4, 2.6 |
| `cpus`, `scraps`, the main job | 3, 3, 2 | all | | | |

In `friends-defaults` three seeds' counts differ: 4 became 7, 1 became 2, and 8 became 6. Those were not traced. Of the fuzzer's seeds 840000 to 841999, three failed before, and two of those still do.

## Time to decide

One peer among 1,024 on 96 blocks, of which 21 have an intent. The least of 2,000 calls, in three alternating runs of a debug build, in µs.

| | a review | a check of an intent |
| --- | --- | --- |
| no hole: before, after | 103 to 106, 113 to 115 | 123 to 128, 107 to 112 |
| a hole: before, after | 144 to 157, 112 to 117 | 407 to 408, 207 to 211 |

So the commonest case is 10 µs slower, once in 3 s. Where all 1,024 are pinned, a review beside a hole took 240 µs against 158.

## What the score does not settle

- **[A hole beside a pinned peer](bugs/placement-a-hole-stays-beside-a-pinned-peer.md)** may have no safe way at all. A joining peer now counts a pinned peer's sole blocks for less than a free peer's, which avoids that layout in the reported swarms.
- **[A long chat beside a hole](bugs/placement-a-long-chat-keeps-a-hole-open.md).** The order of parts 1 and 2 sends the peer to the hole. Its client must still wait for it to come back, for up to 240 s. No layout tells whether a silent holder will return.
- **A joining peer's choice** is still by worth alone, so [a crowd can still be uneven](bugs/k98a-a-crowd-joins-unevenly.md).
- **[A boundary's size](row-sizes.md)** belongs in the worth, as a factor on a span beside `Seams::fit`, and in `Coverage::is_better_by`. The other parts of the score need no change.
