# Spans that begin and end at seams

> **Superseded** by [loose-ends.md](loose-ends.md): the swarm now finds its own seams.

**Problem.** Chains had 11.1 hops where whole spans would have made 9.9, and each hop is some 25 ms. Their routes showed
why: a span began at any of 96 boundaries, so only two peers of a region began where a given one ended. The rest of a
chain was slivers of three to five blocks, and every repair added another.

## Options

`lanternfish.toml`, simulated, seed 1, single runs just before 764ef2c. Peers keep all their blocks in each; what
differs is where they like to put them. Like runs differ by about 3 ms at p50 and 8 at p99.

| blocks from seam to seam | p50 | `pace_p99` | hops |
| --- | --- | --- | --- |
| no seams | 319 | 370 | 11.07 |
| 4, an even grid | 323 | 384 | 11.22 |
| 3, 4, 5 | 313 | 359 | 11.04 |
| 4, 3, 5, 4, 5, 3 | 311 | 355 | 10.70 |
| 3, 4, 3, 5, 4, 5 | 309 | 354 | 10.54 |
| **4, 3, 4, 4, 5, 4** | 307 | 350 | 10.58 |

The even grid is worse than none, as the starting design guessed: a peer of 7 blocks uses 4. With uneven steps every
length up to 22 fits between two seams somewhere, or misses by one. The last three rows are within the noise of each
other, so the pattern is not delicate. It was chosen on this one world, though, and suits spans of about 7 to 14 best.
Seams that the swarm finds for itself, from where its peers already end, would suit any. They were not built.

A span also scores by whether it evens out steps in coverage, since coverage is flat exactly when as many spans begin
as end. And the model's two ends count half as much again. Each was worth about 2 ms, which is within the noise; the
ends are kept because they fill first.

**Seams are used only where spans differ in length and blocks have five holders.** Sixty equal peers tile perfectly by
themselves, and with seams they left blocks with 2 holders and with 10.

## Wrong guesses

- **That seams would make a standby one peer.** A rig's span has four holders in the world, so most of its standbys are
  still two desktops. What mended the herds was priming those (`herds.md`).
- **That choosing the region by unbiased prices would keep sessions out of the slow one.** It made no difference: a
  chain of rigs 40 ms apart really is about as fast as one of desktops 20 ms apart. It is only worse after a repair,
  so the way to a neighbour now counts 1.8 times.
- **That more moving while idle would even out the rigs.** Over three seeds, no change to when a peer moves or chooses
  again was better than another.
