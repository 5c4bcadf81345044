# One long verified answer closes a swarm with two holders of each block

**Status:** fixed

**Found by** an independent test of swarms at their defaults, on real processes.

**How it showed.** One answer claimed 3,399 of 4,096 positions on both holders of each block. For as long as it ran, a request of 13 positions was refused as `busy`.

**Cause.** Each of two holders keeps half of its KV cache for the other's sessions. But this answer is on both already, and neither could cache it twice, so no reserve would help it. At first the refusal was taken for the promised one.

**Fix.** The reserve is a share of what such an answer leaves. Sessions beside it still have room for both their chains after a loss.

**Test.** `an_answer_that_two_holders_can_cache_only_once_each_leaves_half_of_the_rest_to_others` in `crates/lab/tests/simulation/public_repairs.rs`.

**Cost.** An answer with no limit that has passed half of the cache may now find newer sessions in the room that it would grow into, as a shorter one always could.
