# Peers that restarted together swapped spans, and fetched their weights again

**Status:** fixed

**How it showed.** Found by an independent test of restarts and upgrades. In 12 of 18 restarts of three friends, they took each other's blocks, and fetched up to all that they held.

**Cause.** Nothing told placement what was on the disk, and it picks at random among spans of equal worth.

**Fix.** A peer is told which blocks are stored, and what it served last (`relay-span`, beside its identity). One that has run before chooses only among the spans that leave least to fetch,
and of those among the ones that cover what its last span has left unserved. The ordinary review moves it later if other blocks need it more. A move that needs a fetch waits two reviews, so that a
peer with the weights, such as a founder with the whole file, goes first.

A bonus for stored blocks was thought through and not built. While a swarm restarts, every block is a hole for some seconds, and a hole outweighs any bonus.
A peer with a new identity may be looking at the weights of another on the same machine, so it leaves them at once for a hole that they cannot close.

**Test.** `any_peers_that_restart_together_make_the_swarm_whole_from_their_disks`, `a_peer_with_other_blocks_on_its_disk_still_fills_a_hole` and `of_two_spare_peers_the_one_that_has_the_weights_fills_a_hole` in `crates/protocol/src/placement/disk_tests.rs`.

**Cost.** A fetch for a hole begins 6 to 10 s later. A returning peer that is needed elsewhere loads its old blocks first. A founder with the whole file has no note at its first start after the upgrade,
and may then take other blocks once, so that a friend fetches. A peer with no stored block, as in every simulated scenario, decides as before.
