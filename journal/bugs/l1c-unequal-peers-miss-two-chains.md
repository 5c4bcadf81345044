# L1c. Peers of unequal sizes can miss two whole chains

**Status:** open (other)

**How it showed.** Four peers with 36, 46, 50 and 60 of 96 blocks, joining in four orders, left some block with one holder in 13 of 40 simulated worlds.

**Cause.** Only one way of pairing them makes two chains, and each chooses before the later ones are known. Afterwards peers slide only towards a block with no
holder, and a move must double a span's worth.

**Tried.** [L1b](l1b-placement-misses-two-chains.md)'s fix, which plans for further peers of the chooser's own size. The figure above is with it. Left to try: let an idle
peer slide towards a block with one holder, if each block that it gives up has two others. Where the pairing itself is wrong, two peers would have to change places.

**Test.** `unequal_friends_with_room_for_two_chains_hold_every_block_twice` in `crates/lab/tests/simulation/placement.rs`, which is expected to fail.

**Cost.** None.

**Known issue.** Where `relay plan` promises a standby to machines of unequal sizes, with little to spare, the peers sometimes leave a few blocks with one holder, and its
loss then stalls answers until another peer has moved. `relay status` shows it, and `--blocks` avoids it.
