# Without gossip, a block can keep one holder for minutes

**Status:** open (waits)

**How it showed.** Found in [simulated starts of sixty peers](../placement.md), in 4 runs of 110. A small swarm's hole has also taken 54 s to close ([sliding.md](../sliding.md)).

**Cause.** Not traced. Peers that start together choose from a DHT that shows their rivals' intents late.

**Tried.** Two rules, with no gain.

**Test.** `without_gossip_peers_with_memory_for_four_chains_soon_give_each_block_a_second_holder` in `crates/protocol/src/placement/known_issues.rs`, expected to fail.

**Cost.** None.

**Known issue.** With `--no-gossip`, peers that start together can leave a block without a second holder for minutes, though they have memory to spare.
