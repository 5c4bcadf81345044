# A hole stays open beside a pinned peer, although the free peers could close it

**Status:** open (waits)

**How it showed.** Found by an independent test of networks. Free peers stayed at 8..16 and 4..8 beside a pinned 8..12, and 0..4 had no holder after 120 s, in 3 of 13 swarms. 0..8 and 12..16 would do.

**Cause.** Both free peers are sole holders, and a slide hands no overlap past pinned blocks. They come there in two ways. Either the small peer was spare at 12..16, and moved into the hole before the large one could.
Or it held 0..4 or 4..8 from the start.

**Tried.** The first way is mended. In a swarm of up to 24 peers of which some are pinned, peers search for a whole chain that safe moves lead to (`placement/search.rs`). None makes a move that leaves no such way,
and the one whose move is next makes it. Of 20 simulated swarms of this shape, 11 kept their hole and now 5 do. Of 600 random ones with a pinned peer and little to spare, 205 did and now 165 do.

In those 5 the small peer was never spare, and two promises conflict. The peers have 16 blocks of memory for 16 blocks, so the only whole chain has the large peer at 0..8 and the small one at 12..16. Whichever goes first
takes the last holder from four blocks, which *Covered* forbids. That promise also keeps those blocks' weights and waiting sessions' KV caches in the swarm if the second move never comes, so it wins.

So the second way can only be avoided. A joining peer now prefers to be the second holder of a free peer's blocks, which frees that peer to move. All 20 swarms then close their hole.
Peers can still come to such a layout in another order of arrivals and losses, as the expected failure does.

**Test.** `free_peers_close_a_hole_that_no_order_of_safe_moves_closes` in `crates/protocol/src/placement/known_issues.rs`, expected to fail.
`no_peer_fills_a_part_of_a_hole_so_that_a_pinned_peer_bars_the_way_to_the_rest` and the test after it, in `crates/protocol/src/placement/thin_tests.rs`, show the parts that are mended.

**Cost.** While such a swarm has a hole, each free peer makes a search of at most about 15 ms every 3 s, and a few more if that finds a way.

**Known issue.** Where some peers have `--blocks`, the others leave a hole open if closing it would for a moment take another block's last holder away. Restart one of them with `--blocks`, or add a peer.
