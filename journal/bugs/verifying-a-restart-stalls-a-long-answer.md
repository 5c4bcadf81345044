# Restarting one of two holders stalls a long answer until it fails

**Status:** fixed

**Found by** an independent test of swarms at their defaults.

**How it showed.** An answer filled over half of a KV cache. One of a block's two holders got SIGTERM, and was back after 12 s. The answer waited under `capacity` for 600 s, and kept newcomers out meanwhile.

**Cause.** The session fell back on the holder that stayed, which would have had to cache it twice, and then asked no other.

**Fix.** A session under way does not fall back on a holder that cannot cache it twice. One that outgrows it later waits for the second holder, and takes that back at once.

**Test.** `an_answer_that_the_survivor_cannot_cache_twice_goes_on_when_the_other_holder_is_back` in `crates/protocol/tests/strangers/survivors.rs`.

**Cost.** Such an answer waits while the second holder is away. If that has left, and has not said within 8 s of the stall that it returns, the answer ends with an error.

**The first test's judge asks too much.** It also wants a new request served while that answer runs, and gets `busy`, as it does with no restart. The answer claims 3,399 of the 4,096 positions on both holders of each block,
and each of two holders [keeps half for repairs](../../docs/LIMITS.md). So that refusal is the promised one. The answer itself waits 3.8 s.
