# What grows with the swarm, and whether shards should follow regions

`scripts/measure-scale.py --out scale` prints the table for 700, 2,100 and 7,000 peers. This one is a scale model of it: a tenth of the peers, in shards of a tenth of the size, with a tenth of the load for each peer and no event.

    scripts/measure-scale.py --out small --peers 70 210 700 --load 0.1 -- --strategy shard_size=102 \
      --set warmup_s=40 --set measure_s=20 --set tail_s=15 --set 'events=[]' --set 'load.output_tokens=[40,60]'

Seed 1, at 107fe5d9. The first column is one shard, the second about four, and the third about eight.

| peers | 70 | 210 | 700 |
| --- | --- | --- | --- |
| broken promises | 0 | 0 | 0 |
| pace, p50 / p99, ms | 352 / 390 | 303 / 617 | 335 / 653 |
| a peer's adverts, median / most | 73 / 73 | 110 / 117 | 149 / 197 |
| a peer's tables, mean / peak, kB | 158 / 672 | 194 / 1,584 | 214 / 2,426 |
| a peer's saved rows, mean / peak | 4,945 / 30,348 | 5,173 / 74,784 | 5,812 / 116,576 |
| a peer's connections, median / p99 / most | 41 / 62 / 62 | 98 / 160 / 165 | 101 / 188 / 290 |
| a peer's control traffic, median / p99 / most, kB/s | 1.9 / 3.5 / 3.5 | 20.0 / 31.0 / 34.5 | 14.4 / 34.9 / 41.0 |
| a client's tables, mean / peak, kB | 66.1 / 250 | 73.7 / 707 | 78.6 / 927 |
| a client's connections, median / most | 33 / 58 | 34 / 85 | 34 / 108 |
| a client's control traffic, median / most, kB/s | 0.6 / 2.5 | 1.3 / 8.2 | 1.3 / 21.2 |
| a bootstrap node's connections | 85 | 88 | 125 |
| a bootstrap node's control traffic, kB/s | 5.6 | 23.8 | 34.1 |

Once the swarm has split, the median peer's memory, connections and traffic stay level. **The busiest peer's do not:** its connections and tables rose by half, while its shard grew from about 52 peers to 88.
The model does not tell that from growth with the swarm. Splitting itself costs much here, probably because shards this small have thin blocks, so their peers keep visiting other shards and [keep moving](loose-ends.md#does-it-settle).

## At 100,000 peers, on paper

There are 128 shards of 781, each no larger than at 7,000. In the order in which they break:

1. **The bootstrap nodes' connections.** Every newcomer calls one. At the 0.23 for each peer that [the first control plane](cells.md#at-100000-peers) had, the limit of 16,384 callers is reached at 69,000 peers. More bootstrap nodes mend it.
2. **A block that is rare everywhere.** 286,000 sessions ask 16 shards every 0.9 s, which is 51 questions a second for each peer, and then all call the first new holder.
3. **Contacts.** A node keeps 256 for 127 other shards, and so has none for about 13% of them. Those newcomers are redirected twice.
4. **[A tour](tours.md)** is 19 MB, so under 8 Mbit/s it ends as partial. It stops at 131,072 peers.

## Shards of near peers: not built

Shards split by id, so at 2,100 peers each has about 80 peers in Asia and 160 in the eastern US. The [model of one region](loose-ends.md#a-model-first) says what a shard of one region would gain. Means of 20 worlds:

| a shard's peers in the region | 80 | 160 | 260 | 525 | 875 |
| --- | --- | --- | --- | --- | --- |
| ms a trip, on the fixed grid | 333 | 305 | 301 | 297 | 292 |
| ms a trip, end to end | 298 | 289 | 285 | 284 | 281 |

So with spans end to end it is 1 to 2% in the large regions, and 5% in the smallest. Against that, by argument:

- Asia has 15% of the peers, 25% of the clients and the longest round trips. Its shard could not serve its own clients, so clients would have to choose among shards by pace and room. Today ids spread them for free.
- A client with a far shard would know no near peer when its region is cut off, and a cut or an outage would take whole shards.
- Coordinates are a peer's own word, and change. An id lets any node check a peer's shard, and the DHT check where it may write.

A design that might pay keeps the shards, and lets the clients of each also see the few fastest peers of a thin region in its sibling. It was not tried.
