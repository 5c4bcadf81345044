# K105. Peers in shards of 50 never stopped moving

**Status:** fixed

**Found by** [the measurements of loose ends](../loose-ends.md).

**How it showed.** Of 210 idle peers with `shard_size=102`, 33 to 92 loaded other blocks in each 30 s, for ten minutes in which nothing failed. A swarm of 52 peers settled at once.

**Cause.** A peer's table takes in holders from other shards for the blocks that have fewer than four in its own, and drops them when that ends. Placement counted those outsiders. So a shard's thinnest blocks looked
well held, differently to each peer, and every move changed which blocks those were. A shard of the default size has such blocks only after a large loss.

**Fix.** Placement counts only the shard's own peers, if those that are free to move could hold the model twice (`Membership::fellows`). A smaller shard still needs the others. On three seeds no peer now moves after time 0.

**Test.** `peers_in_shards_of_fifty_stop_moving` in `crates/lab/tests/simulation/shards.rs`.

**Cost.** A shard closes a hole of its own as urgently as one of the whole swarm.
