# Which blocks a peer takes

> The design stays, but its files and words changed with [control-plane.md](control-plane.md).
> Commit 30e4102 holds the code that is described and measured here.

**Problem.** A ring is fast only if all its hops are near each other, and it has few hops only if their spans meet end
to end. Peers know neither their region nor, for a second or two, each other's choices.

**Chosen.** A peer first times a dozen round trips and works out its coordinates (`compass.rs`). It then takes the
span where holders are fewest, counting them twice: all of them, and its *kin*, which are near it and about as fast.
Spans that begin where a kindred one ends get a bonus. So each region's rigs form chains of their own.

| `lanternfish.toml`, simulated, seed 1, at 4e4c3aa | p50 | `pace_p99` | hops |
| --- | --- | --- | --- |
| with kin | 321 | 373 | 11.0 |
| `--strategy place_by_region=false` | 353 | 442 | 11.8 |

A peer makes its intent known and waits 1.5 s or more; of those who want the same span, the lowest ids go. Before it
drops blocks it asks their other holders, first hand, whether they stay. In `holes.toml` a hole is filled in 12 to 18 s,
of which 6 s or more is loading.

## Wrong guesses

- **That busy peers should move for their region's sake.** When a rig died, another left its 100 sessions to fill the
  gap, and some of those waited 30 s. A peer with sessions now moves only when the whole swarm is short.
- **That an intent is as good as a move.** Peers saw the spans that others meant to leave as holes, and rushed to them.
  Sixty peers that joined at once had 3 to 7 holders a block after 25 s, and a lower threshold made it worse.
- **That a larger bonus for tiling would save hops.** From 0.02 to 0.4 it saved a tenth of a hop in eleven.

## What came next

Chains used about 89% of the spans that they passed through, and the last block filled first. `seams.md` is about both.

## Moves on a lagging DHT alone

Without gossip an intent takes over 30 s to show. All the peers that saw a gap announced the worst one, so each round of a minute or more closed few gaps.
A peer that would move now supposes, as a joining one does, that some rivals have chosen first. Sixty peers start together in five worlds, and a run fails if a block has one holder after 300 s:

| rivals, at most | runs that fail, of 110 redraws | worlds with such a block after 120 s |
| --- | --- | --- |
| none | 17 | 21% |
| one peer in 12 (70 redraws) | 5 | 10% |
| **one in 8** | 5, and 4 of 110 fresh ones | 8% |
| one in 5 (70 redraws) | 3 | 9% |

In most of the failures that are left, one block keeps a single holder for minutes. That was not traced.

| tried, and left out | result |
| --- | --- |
| A peer stays unless two holders of each of its blocks have no intent. | All 40 runs failed. |
| A draining peer stays if its own blocks have become thin. | No gain here. With a tenth of the main job it changed none of the six runs, of 52, that refused four to seven sessions. None of the 52 refused the ten at which that test fails. |

Sixty equal peers that join together with gossip are still uneven by two holders after 25 s, in 2 of 70 redraws of that test. That was [mended later](bugs/k98a-a-crowd-joins-unevenly.md).
