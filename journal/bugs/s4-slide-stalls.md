# S4. A peer that slid said that it served, and computed nothing while it downloaded

**Status:** fixed

**How it showed.** A peer slid towards a hole, and the lost holder came back with a thin uplink. Every block had a holder, yet a session got no token for 45 s.

**Cause.** `net/src/compute.rs` fetched a span's weights as a stage of its one work queue, so batches for the blocks that the peer had kept waited for each download.

**Fix.** Weights are fetched beside the queue, and a `Work::Load` joins it only when they are on disk. Batches now wait only while one block is read from there.

**Test.** `a_peer_computes_with_the_blocks_that_it_has_while_it_fetches_another` in `crates/net/src/weights/tests.rs`.

**Attacked.** Its reproducer was run again, and held. The order of fetches, loads and batches was read for a way to hold a batch up, and none was found. No other attack was run.

**Cost.** None. A slide that has begun is still seen through, even if the hole has closed meanwhile.
