# Small swarms: a sole holder slides, and a newcomer backs up sole holders

**Decision.** When there is a hole and no peer is free to move there, a peer drops blocks that others also hold at one end of its span,
and loads as many at the other end. It goes on serving the blocks that it keeps. A joining peer values a block's second holder at 16 times
its third, and not 4.

`relay lab run scenarios/friends.toml --simulate` with `--set churn.median_uptime_s=1350`, short prompts and no tail, over seeds 1 to 8, under
the old sessions. Each pair is the share of the time in which some block had only one holder, and the moves in those eight hours.

| who prefers blocks with one holder | 4 peers of 40 to 60 blocks | 10 of 20 to 30 | 20 of 10 to 14 |
| --- | --- | --- | --- |
| nobody | 17%, 2 | 19%, 23 | 12%, 82 |
| **joining peers** | 8%, 2 | 11%, 28 | 8%, 104 |
| joining and idle peers | 8%, 2 | 5%, 63 | 5%, 204 |
| all peers | 8%, 2 | 6%, 70 | 5%, 224 |

Each row had one to three holes in all, too few to tell them apart. A move costs a download, so only the free gain was taken.

## The problem

A peer moved only if all its blocks had another holder. So two peers of 14 blocks each, left alone with a model of 24, kept a hole for ever.

## Options

| | against it |
| --- | --- |
| all peers compute one new layout, and move at once | blocks would lose their last holder on the way, which breaks a promise |
| **the overlap is handed from peer to peer towards the hole** | one step at a time |

The rule has since become part of [one score](one-score.md). A sliding peer loads one block at a time, so that it can compute in between. Its sessions are evicted and
replay, which costs little, since the hole has stalled them anyway.

`small_swarms_close_every_hole…` kills the peers of 200 swarms of 3 to 20, one by one, for as long as the rest have the memory for the model.
Every hole closed, most in 8 to 15 s and the slowest in 54 s, and no block lost its last holder to a move.

## Asia's idle peers are not a matter of placement

In `lanternfish.toml`, Asia's peers carried 1% of the blocks of first routes. Yet every block had at least seven holders there, and its rigs
alone held a whole chain. The round trip within Asia is 40 ms against 20 elsewhere, which costs a chain of ten hops 100 ms a token. So
placement by region was left as it was. With the same placement, two drafts of the new planner gave Asia 7% and then 3%.
