# Without gossip, a block whose second holder is in another shard goes unverified

**Status:** fixed

**Found by** an independent test of the core, as a lead. The simulator then showed it.

**How it showed.** Among 102 peers in shards of 20, a block with two holders was named as unverified on 3 of 6 seeds without gossip, and on none with it.

**Cause.** Before it falls back, a session surveys only its own shard. Only peers that gossip know the holders of their shard's thin blocks elsewhere.

**Fix.** It also asks the other shards, as it does for a hole.

**Test.** `a_block_with_one_holder_in_each_of_two_shards_is_verified` in `crates/lab/tests/simulation/sole_holders.rs`.

**Cost.** In a swarm with shards, a client's first fallback in 90 s takes 2 s longer.
