# Letting a crowd in, and no more

> **Superseded** by [control-plane.md](control-plane.md), which rebuilt the control plane. File names and `--strategy` keys below are the old ones.
> Commit 30e4102 holds the code that is described and measured here.

**Problem.** In `overload.toml` newcomers were refused 3.1 million hops and granted 1.2 million, for 3,800 sessions. Each
refusal made a newcomer plan its whole chain again, and the hops that it held meanwhile made peers look busier still.

Simulated, seed 1, single runs with a tail of 40 or 60 s, on the way to d40cfea. Such a short tail exaggerates the
slowest 1%. The targets are 8,000 tokens a second and 586 ms.

| | tokens/s | `pace_p99` | waits of over 10 s |
| --- | --- | --- | --- |
| 10% headroom | 8,429 | 937 | 55 |
| up to 22%; newcomers slow down, and give up when a block is full | 7,551 | 607 | 0 |
| up to 15%; moves back off | 7,616 | 513 | 0 |
| rows that nobody waits for deter a newcomer for 4 s at most | 8,559 | 727 | 34 |
| up to 35%, where others are full already | 8,125 | 760 | 1 |
| no chains of scraps | 8,081 | 632 | 0 |

The third row meets the pace, but by accident: peers turned newcomers away for the standbys' rows on their uplinks. In
`stragglers.toml` the same refused four sessions after 28 s while there was room, which breaks a promise. Once that was
mended the swarm filled its caches, and five lost rigs' sessions found none. Rigs are full before a crowd comes
(`pace.md`), so the others now keep their share too.

The slowest sessions were then those that took the very last room: fifteen hops on laptops in four regions, at 900 ms a
token. A newcomer now turns down a chain that is 35% slower than the usual, but only while some block has under 12% of
its cache left. So a swarm that is merely uneven refuses nobody.

**What is left.** Pace against throughput is a real trade, and only one seed of three meets both targets (`recovery.md`). Newcomers
that are let in during the surge can wait 27 s for their first token. Opening the scarcest hop first, and the rest only
when that is granted, was not tried.
