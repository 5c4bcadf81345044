# How full a swarm may get

**Decision.** A peer takes a new session only while the other holders of each of its blocks could take over from the largest: in KV cache, and in the links and compute to replay within 10 s,
or within twice a session's own replay if that is longer. `capacity` is said only after a refusal or behind a quoted queue.

## The problem

The reserve was a share of the KV cache that followed the number of refusals. It knew nothing of links, and with two holders it was nearly nothing. A full swarm that lost a holder starved the sessions that it had admitted,
and said `capacity` after 8 s whatever the cause, which excused the wait.

## Options

| option | against it |
| --- | --- |
| a fixed share | too much for a hundred equal holders, and too little for a rig beside two laptops |
| the client checks that a second chain has room | every client sees the same room, and all count on it |
| reserve a standby for each session | doubles the cost of every session, where only one holder fails at a time |
| **each holder computes the same share from the adverts** | an advert can lie, so a holder is spared in full only up to twice the cache of the others |

A small world made from `overload.toml`, on seed 1:

| | broken promises | refused | tokens a second | `pace_p99`, ms |
| --- | --- | --- | --- | --- |
| dc66259 | 52 | 58% | 4,208 | 673 |
| with the reserve | 0 | 75% | 3,747 | 561 |

So slack costs 11% of the throughput there. Two equal holders now fill only half of their KV caches.

## Wrong guesses

KV cache was thought to be what a repair lacks. In `overload.toml` it is links: beyond three eighths full, not every session has a standby, and the rest need replays that a home uplink cannot carry in 10 s.
The share of the spare rate that a herd can use, a half, is an estimate and was not swept.

The first version looked only at the holders in a peer's own region. In the main job it then closed a tenth of the rigs at any time, and pushed sessions to Asia, for no slack at all:

| with `real_transport` | main job, `pace_p99` on seeds 1 and 2 | its near misses | small overload: broken promises, near misses, refused |
| --- | --- | --- | --- |
| the region's holders | 369 (seed 1); 384 and 356 in an earlier build | 1; 0 and 2 | 1, 10, 74% |
| no reserve for replays | 348, 340 | 2, 2 | not run |
| the region's, as far as they refuse standbys | 351, 340 | 1, 1 | 4, 205, 62% |
| **all holders**, which never binds in the main job | | | 0, 70, 74% |

With two holders, the one that is left after a restart is over its reserve at once, and refused newcomers as if for good: one seed of `lan.toml` in five broke its promise, which the gate caught.
A newcomer now keeps asking while half of a block's known holders are away. That must not hold in a cut: the newcomers who had lingered there slowed the heal from 3.0 to 3.1 s.
