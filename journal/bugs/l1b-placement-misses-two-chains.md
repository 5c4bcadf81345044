# L1b. Placement can miss two whole chains where there is room for them

**Status:** open (other)

**How it showed.** Six peers with 27 of 80 blocks each ended with one on 52..79, so block 79 had one holder (1 of 4).

**Cause.** By reading, `Coverage::best` in `crates/protocol/src/placement/coverage.rs` scores one span at a time, with a random share, and so may leave a block
or two beside it. Later peers slide only towards a block with no holder, and a move must double a span's worth.

**Tried.** No fix yet. In the simulator, with 96 blocks and a peer every 10 s, it missed in 2 of 20 seeds with six spans of 33, in 2 with four of 50, and in 1
with four of 60. It never missed with four of 48, or six of 32 or 40. Left to try: let an idle peer slide towards a block with one holder, if each block that it
gives up has two others.

**Test.** `friends_with_room_for_two_chains_hold_every_block_twice` in `crates/lab/tests/simulation/placement.rs`, which is expected to fail.

**Cost.** None.

**Known issue.** Where `relay plan` promises a standby with little to spare, the peers sometimes leave a few blocks with one holder, and its loss then stalls
answers until another peer has moved. `relay status` shows it, and `--blocks` avoids it.
