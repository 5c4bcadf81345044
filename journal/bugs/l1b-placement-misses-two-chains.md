# L1b. Placement could miss two whole chains where there was room for them

**Status:** fixed

**How it showed.** One case of L1. Six peers with 27 of 80 blocks each ended with one on 52..79, so block 79 had one holder (1 of 4). In the simulator, with 96 blocks and a peer
every 10 s, it missed in 2 of 20 seeds with six spans of 33, in 2 with four of 50, and in 1 with four of 60.

**Cause.** `Coverage::best` in `crates/protocol/src/placement/coverage.rs` adds a random share to each span's score, and that outweighed one block in 33. So the peer
that should have ended a chain could stop a block short, and the next was spent on that block.

**Fix.** While some block has fewer than two holders, a joining peer chooses only among the spans after which the fewest more of its length would cover the thinnest
blocks. It missed in none of 780 worlds of 14 shapes, with 4 to 12 equal peers. [Unequal peers](l1c-unequal-peers-miss-two-chains.md) needed more.

**Test.** `friends_with_room_for_two_chains_hold_every_block_twice` in `crates/lab/tests/simulation/placement.rs`.

**Attacked.** Only by reading: the new rank applies to joining peers alone, and always leaves a span to choose.

**Cost.** None.
