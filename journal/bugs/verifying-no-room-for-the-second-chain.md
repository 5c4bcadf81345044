# With unequal holders, no room is kept for the second chain

**Status:** open (waits)

**Found by** an independent test of swarms at their defaults.

**How it showed.** KV caches of 8,192, 8,192 and 2,048 positions let four answers in, and a large holder was killed. Two answers waited under `capacity` for all of the 35 s watched.

**Cause.** `server/reserve.rs` counts the holders' room as one pool. A verified session needs its two places on different peers.

**Tried.** Nothing yet. Verified sessions should also have to fit without a block's two largest holders, where it has three or more.

**Test.** `verified_answers_that_unequal_holders_let_in_outlive_the_loss_of_a_large_one` in `crates/lab/tests/simulation/public_repairs.rs`, expected to fail.

**Cost.** None.

**Known issue.** In a full public swarm whose holders differ in size, the loss of a large one can leave verified answers waiting until others have ended.
