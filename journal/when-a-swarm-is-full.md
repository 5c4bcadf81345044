# A swarm is full when its repairs would be late

**Not in use:** in a crowd it breaks far more promises, as shown below. The code is at d01e396a, and was measured with two pipelines. Of it only [the search's discount](finding-a-route.md) is kept.
One pipeline needs no slower chain's forecast: its own already covers its witnesses.

**The design.** A block's holders may fill their KV caches up to half of their room for copies and of what they can catch up in a repair's time. A swarm sells drafts, and keeps no room
for replays, until it nears the sum of those limits. A verified prompt is timed by its slower chain.

## The problem

A swarm counted as full once 37.5% of its KV cache was promised, and two chains a session promise half. It then sold no drafts, and the holders of its thinner blocks kept up to 62.5% free.
The mark came from [the reserve for replays](room-for-repairs.md), which took every session without a *warm* standby for one whose history must cross a link. That was true until
[cold copies](copies.md), which need only memory for rows, and compute after the loss. At a fill of a half, 89% of hops had a current copy, where the estimate had 50%.

## The estimate

At a fill *f*, replicas and their copies need 2*f*. What is beyond the room must be caught up after the loss of the fullest holder, within 8 s, or within twice a session's own replay.

| | room | caught up by | a block of nine holders in the main job |
| --- | --- | --- | --- |
| warm copies | 0.75 of the KV cache | the others' spare compute | about 0.75 |
| any copies | 1.2, by the memory for rows, and less where steady streams leave under 35% of the uplinks | half of their spare uplinks | about 0.65 |

The limit is the lower of the two. It is 0.375 only where nothing can be caught up. Witnesses have one spare for two replicas, so for them it errs on the safe side.

## Measured

Simulated with the real transport, verified with drafts, on seed 31. Each is one run. *Sixth* is a sixth of the main job in one region, with 220 sessions.

| | broken, beside refusals | refused | pace p50 / p99, ms | `pause_p99`, s | first token p99, s |
| --- | --- | --- | --- | --- | --- |
| sixth, before | 0 | 74% | 348 / 633 | 3.0 | 17.6 |
| with no reserve for replays, and drafts always on sale | 1 | 1.9% | 302 / 325 | 4.8 | 7.9 |
| `herd-defaults`, before | 0 | 53% | 322 / 514 | 6.6 | 14.5 |
| with no reserve for replays, and drafts always on sale | 1 | 0 | 291 / 313 | 5.3 | 10.9 |
| **as it is now**, on seed 1, which had 21 and 69% | 4 | 0 | 299 / 352 | 9.9 | 15.1 |
| sixth, unverified with no drafts, and 900 sessions for a minute, before | 1 | 85% | 350 / 461 | 4.0 | 11.9 |
| as it is now | 6 | 72% | 365 / 461 | 10.0 | 18.8 |
| the same on seeds 32 and 33, which were not run before | **94, 218** | 65%, 60% | 363 / 527, 380 / 558 | 35, 35 | 18.5, 19.7 |

The last rows count against it. They were not traced. Probably the estimate takes a copy that has room for one that has been filled, and in a crowd whose uplinks are spent many are not.
Left to try: have each peer advertise how many of its positions have no current copy, and count those as replays. The search's discount and the slower chain's forecast do not need this estimate, but were not measured without it.

## Why the agents' first tokens were late

The reserve was never above 9% there, so the mark did not refuse them. It only kept them from drafts, and faster answers bring more turns.

A follow-up whose hop is refused must replay 40,000 positions, which takes 74 s behind a cable uplink. The session judged both chains by the *first* one's forecast. If that was 2 s, the second
turned down chain after chain as late, each time giving up more of its KV caches, and its new replicas displaced other conversations'. It was then refused at 28 s, or started from nothing.

| `agents-defaults`, seed 31 | late first tokens | long waits | refused | first token p50, s | tokens a second | chains turned down |
| --- | --- | --- | --- | --- | --- | --- |
| before, and the same with other draws | 16, 15 | 3, 5 | 7%, 21% | 9.9, 13.3 | 84, 73 | 243, in the second |
| with drafts on sale | 26 | 4 | 20% | 27.7 | 63 | 321 |
| **and the slower chain's forecast** | 8 | 8 | 5.8% | 7.7 | 121 | 9 |
| and a follow-up may take all of the reserve | 8 | 13 | 2.1% | 5.2 | 122 | 11 |
| and no newcomer displaces an awaited turn, and adverts count paused replicas | 6 | 8 | 0 | 5.4 | 127 | 10 |

On seeds 1, 2, 3 and 31 the code as it is breaks 29, 12, 26 and 22, where [earlier runs](bids.md) and the first row broke 24, 16, 24 and 20. It refuses 4% to 11%, where seeds 1 to 3 refused 17% to 19%. So this world is not mended. The last two rows were not kept. One takes the room for a loss in small swarms, the other lets retained KV cache refuse a session, and single runs differ by as much as they gain.
Long waits rose, with half as many tokens again under way. What is left is not admission's: two chains and their standbys do not fit on the peers with fibre, a cold prompt needs 80 s behind cable where the
scenario allows 90, and [a long context is uncovered while it is copied](bugs/copies-a-long-context-is-uncovered-while-it-is-copied.md).

## `friends-defaults`

Its blocks have three holders, and a third of its hops have a standby. After a loss all six sessions replay on one laptop, at about 5 ms a row, which takes 60 to 100 s. Seeds 1 to 5 still have up to five such waits,
and refuse 1% to 4%. No rule of admission helps but to serve fewer than six.

## Wrong guesses

- That the main job's slow starts were refusals. [They were not](finding-a-route.md).
- The first estimate let holders count on copies although their uplinks were spent. A test with scripted holders caught it.
- A copy of `overload` with 32 blocks was to show what the reserve is worth. Its sessions were three times as fast and filled the uplinks first, so it had the same history with and without.
