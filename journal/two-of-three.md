# Second spares, for the loss of two of a block's three replicas

**Decision.** A verified hop gets a second set of spares if it has a long context, or if two of its replicas are on a pair of peers whose loss the other holders could not repair quickly. They take only room that is plentiful.
That ends the waits where two fast peers vanish beside idle ones, and where two of four holders crash. It leaves [those of a swarm whose uplinks are full](bugs/verifying-a-herd-loses-two-of-three-replicas.md).
Unverified sessions choose as before. Two other changes were built, and reverted.

## The problem

A session that has lost two of its three replicas gets no token until a further holder has been sent its history. [No choice after the loss helps](verified-herds.md), and a linear program put a perfect repair at 7 to 25 s.
So the session must act before the loss. `client/pipeline/pairs.rs` predicts the pause for a pair: the positions that it would share if sessions chose independently, over the rate at which the other holders nearby compute and send.

All runs are simulated with the real transport, on bd3898c7, and each cell is one run. The peers that are busiest change with any design, so *pairs* are fixed rigs, lost in forks of one run.
The herd of 65 peers is `herd-defaults` with 36 blocks and a round trip of 70 ms, of which two busy peers vanish and seven crash.

| design | what it does |
| --- | --- |
| **A**, kept | second spares, for some sessions from a predicted pause of 1.5 s, and for all from 3 s |
| A at 0.5 s | the same, from 0.5 s |
| B | a new witness pays for the pause of its pair, and a spare is drawn less often for it. This replaces the price of a peer's count of sessions |
| L | witnesses leave a peer that is five times slower than their hop's and than most holders, in the background |

## Results

| waits of over 10 s, and the longest | before | A | B | A and B |
| --- | --- | --- | --- | --- |
| both rigs vanish beside ten desktops, 30 sessions | 22, 36 s | **0**, 1.3 s | 0, 6.5 s | 0, 1.0 s |
| `verified-herd.toml` beside far slower holders | on every seed | **0**, 3.2 s | 29, 21 s | 0, 4.3 s |
| two of four holders crash, 4 answers of 2,000 positions | 1, 23 s | **0**, 1.8 s | 1, 24 s | 0, 2.0 s |
| `herd-defaults` 7402, two pairs: over 3, 5 and 10 s | 53, 27, 4 | 28, 3, 1 | 69, 30, 5 | 23, 2, 0 |
| `herd-defaults` 7402, whole | 19, 22 s | 7, 18 s | | |
| `herd-defaults` 7403, whole | 26, 16 s | | | 42, 20 s (with L) |
| a herd of 65 peers and 290 sessions, with full uplinks | 11, 15 s | 13, 18 s | 14, 17 s | 2, 13 s |

| pace p50 / p99, ms, and kB a token | before | A | B | A and B |
| --- | --- | --- | --- | --- |
| `herd-defaults` 7402 | 222 / 280, 1,030 | 224 / 307, 1,068 | | |
| `herd-defaults` 7403 | 209 / 247, 1,002 | | | 206 / 228, 1,101 (with L) |
| 65 peers, 200 sessions | 130 / 157, 411 | 134 / 159, 446 | 128 / 154, 401 | 130 / 154, 427 |
| 65 peers, 290 sessions | 167 / 221, 326 | 168 / 233, 350 | 160 / 244, 322 | 165 / 222, 350 |
| a third of the main job, 7411 | 370 / 574 | | | 392 / 622 (with L) |

**A's cost.** On 7402 it refused 27 requests for 10, all in the 20 s after the crash of 18 peers. Whether that is chance is not known.
These runs had a prototype without the limit on a peer's memory for rows, which can only make second spares fewer.

| the median ms a token between 60 and 90 s, and spares for each hop | before | A | A at 0.5 s |
| --- | --- | --- | --- |
| `herd-defaults` 7402 | 168, 0.99 | 170, 1.04 | 178, 1.46 |
| `herd-defaults` 7403 | 153, 0.98 | | 162, 1.39 |
| a third of the main job, 9912 | 316, 1.00 | 333, 1.29 | 333, 1.28 |

So second spares for a third of the hops cost 5 to 6% of the pace. The higher threshold spares `herd-defaults` that, but not the third, whose regions have so few holders that most pairs look risky.
All these runs began them on uplinks of which steady streams claimed under 35%, and kept them to 45%. **The limits are now 25% and 35%**, since the third's median rig is at 31% and its median desktop at 47%, where `herd-defaults` has 19% and 27%.
The first three worlds above still have no long wait. Neither large world has run with those limits, so both the gain and the cost there may be smaller than shown.

An earlier prototype at 0.3 s took 65 long waits in nine fixed losses to none, for up to a quarter more bytes.

## What was not kept

- **B** is free in bytes, but cannot help where the other holders are so slow that sessions take the pair anyway. It also put *more* witnesses on rigs than the price that it replaced: 391 for 152 in `herd-defaults` 7403.
  A rig's pairs with desktops look harmless, though its loss still leaves its sessions with no spare. With A it did best on 7402's pairs and among 65 peers. But on 7403, and in the third's pace, it did worse than nothing, though both runs had L too. B beside the old price was not tried.
- **The old price was measured by itself**, since it had been suspected of harm. Without it the two pairs of 7402 have 157, 110 and 26 waits of over 3, 5 and 10 s, and with it 53, 27 and 4. It stays.
  With it, seed 9912 of the third breaks no promise when simulated. Its 270 breaches as processes were not run again.
- **L** does empty stragglers: on 9912, five that had 31 to 81 witnesses had 0 to 13. But the pace at 99% went from 617 to 778 ms, and 0.3% were refused for none. That run also counted witnesses' rows in a peer's quotes, and lost other rigs.
  Slowed rigs then had more *hops*, and queues of up to 11 s, probably since the witnesses had taken the sound peers' room. In a full swarm a witness seems the best use of a straggler. No small world showed a gain from L.
- **A reserve that counts pairs** was not built. It could only refuse, and the desktops' uplinks, not their KV caches, are what is short.

## Wrong guesses

- That holders with a round trip of 80 ms would count as near. Nobody did, so no pause was foreseen. *Near* is now relative to the nearest holder.
- That `herd-defaults`' waits come from its three busiest peers. On both seeds nearly all follow the crash of 18 peers, among them up to four rigs.

## What is left

In that crash, the desktops around a lost rig have 15 to 25 s of replays queued, and steps take 30 to 60% of their uplinks. Only a replica's outputs can be read. The surviving replica *behind* a seam has the same rows as its inputs,
so letting it serve those would add as many uplinks again. That is untried. [Copying KV caches](kv-copies.md) would make these waits longer.
