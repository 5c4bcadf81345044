# A pause of one of two holders cuts a new answer short as if it were whole

**Status:** fixed

**Found by** an independent test of the core.

**How it showed.** One of two holders with 4,096 positions was paused. A request with no limit got 149 tokens and `length`, where a calm swarm gives 2,197. A prompt of 2,100 tokens was refused as too long.

**Cause.** Its limit was half of the survivor's KV cache, although the other holder might be back.

**Fix.** While a witness may be regained, the limit is that of two holders. A prompt that does not fit meanwhile is refused as `busy`, which clients retry.

**Test.** `a_holder_that_is_away_when_a_request_comes_neither_cuts_it_short_nor_makes_it_too_large` in `crates/protocol/tests/strangers/survivors.rs`.

**Cost.** If that holder never returns, such an answer waits at half of the survivor's cache, and ends with an error.
