# An answer that stands still loses its room to a newcomer

**Status:** open (admission)

**Found by** an independent test of the core.

**How it showed.** A gateway was paused or cut off for 12 s, or its caller stopped reading, and a newcomer was let in. Later the old answer was evicted, and waited 45 to 51 s: in 11 of 12 tries.

**Cause.** By reading: after 5 s with no inputs a replica's claim to grow lapses (`server/claims.rs`). Its next inputs revive that claim unchecked, so the cache is booked twice, and the larger session is evicted.

**Tried.** Nothing yet. The lapse keeps strangers from booking a cache for free, so it cannot simply go.

**Test.** `test_an_answer_whose_gateway_was_paused_does_not_wait_for_a_newer_one` in `tests/test_known_waits.py`, which is expected to fail.

**Known issue.** An answer that stands still for about 10 s, because its gateway is paused or its caller does not read, can lose its room to a newer one, and later wait until that ends.
