# Without gossip, the search for a second holder in other shards can end too soon

**Status:** open (other)

**Only** in rare cases.

**Found by** `a_block_with_one_holder_in_each_of_two_shards_is_verified`, which fails on one of 20 draws: `REDRAW=3`, seed 1, without gossip.

**How it showed.** A block with two holders was served unverified, and the user was told so.

**Cause.** [The earlier fix](verifying-a-second-holder-in-another-shard.md) asks other shards for a fixed time of about 2 s (`check_other_shards` in `protocol/src/client/verify/census.rs`), and not until each shard has answered.
In that time the search made two rounds, which asked eight of 102 peers, and the client heard nothing of the second holder.

**Tried.** No fix yet.

**Test.** `so_it_is_among_many_shards_without_gossip` in `crates/lab/tests/simulation/sole_holders.rs`, expected to fail. Among 202 peers in shards of 10, about one seed in thirty goes unverified. Those were not traced.

**Known issue.** In a swarm with shards and without gossip, a block whose second holder is in another shard is now and then served unverified. The user is told.
