# A client did not see that a block was thin, and refused without waiting

**Status:** fixed

**How it showed.** With a tenth of the main job's peers, seed 1 refused 13 sessions, and seeds 2 to 20 none. Two blocks had been left one rig and two desktops.
Ten of the 13 were refused after under 8 s, although a laptop was already loading those blocks.

**Cause.** A newcomer [waits for peers to move to a thin block](w2-k9-reserve-refuses.md). The client measured a block by its holders' whole cache. But holders admit only what would fit
without the largest of them, and placement goes by that too. These blocks had 70% of the mean cache, and about half of the mean room.

**Fix.** `is_only_thin` in `protocol/src/membership/fullness.rs` leaves out each block's largest holder.

**Test.** `a_block_whose_cache_is_mostly_one_holder_s_is_thin` in that file, and `seventy_peers_take_a_tenth_of_the_main_job_s_load` in `crates/lab/tests/simulation/admission.rs`.

**Cost.** That seed still refuses six sessions, since the first peer to reach the two blocks takes 30 s. Having a draining peer stay if its own blocks become thin [did not help](../placement.md#moves-on-a-lagging-dht-alone).
