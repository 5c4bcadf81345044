# Without gossip, a block could keep one holder for minutes

**Status:** fixed

**Found by** [simulated starts of sixty peers](../placement.md).

**How it showed.** Of 40 starts of 48 peers, whose DHT lags by 30 s, 10 took 136 to 232 s to give each block two holders. A move takes three lags there: to see the gap, to see its own intent, and to see its rivals'.
So these had needed a second round.

**Cause.** Some thirty peers announce moves at once, and often none went.
A peer counted every rival with a lower id as gone, though most would stay, and so took its own blocks for deserted. And it had probed the claimants of its blocks a minute before, so it left out as invented all that had claimed them since.
The peer that the others were counting on thus saw another swarm than they did.

**Fix.** A peer plays its rivals' moves through in the order of their ids, and counts only those that are still of use. It probes the claimants again just before it decides. Spare peers [move for any block with one holder](placement-a-third-holder-before-a-second.md).

| | starts of 40 that took over 120 s |
| --- | --- |
| before | 10 |
| spare peers move for any thin block | 8 |
| and rivals are played through | 6 |
| and half the peers draw a thin block at random, which was dropped | 12 |
| **and claimants are probed again** | **0**; the longest took 112 s |

**Test.** `without_gossip_peers_with_memory_for_four_chains_soon_give_each_block_a_second_holder` in `crates/protocol/src/placement/thin_tests.rs`.

**Cost.** A few pings for each intent. The one round still takes three of the DHT's lags.
