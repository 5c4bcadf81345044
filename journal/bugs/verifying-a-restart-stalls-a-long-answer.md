# Restarting one of two holders stalls a long answer until it fails

**Status:** fixed

**Found by** an independent test of swarms at their defaults.

**How it showed.** An answer filled over half of a KV cache. One of a block's two holders got SIGTERM, and was back after 12 s. The answer waited under `capacity` for 600 s, and kept newcomers out meanwhile.

**Cause.** The session fell back on the holder that stayed, which would have had to cache it twice, and then asked no other.

**Fix.** A session under way does not fall back on a holder that cannot cache it twice. One that outgrows it later waits for the second holder, and takes that back at once.

**Test.** `an_answer_that_the_survivor_can_cache_only_once_goes_on_with_it` in `crates/protocol/tests/strangers/survivors.rs`.

**Cost.** Such an answer waits while the second holder is away. If that has left, and has not said within 8 s of the stall that it returns, the answer ends with an error.

Such an answer also [kept all new requests out](admission-a-reserve-for-an-answer-beyond-repair.md), with or without a restart.
