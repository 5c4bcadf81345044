# C6. Each `Load` made every session on that peer plan again

**Status:** fixed

**How it showed.** With 100 sessions and 700 adverts, a message of 42 bytes took the client about 100 ms.

**Cause.** A change of speed brought a plan at once, however often it came.

**Fix.** Beyond a burst of three, a peer's changes are acted on once a second (`client/news_limit.rs`). The others still enter the plans that are made
anyway.

**Test.** `a_load_that_says_nothing_new_costs_a_client_little` and the test after it, in `crates/protocol/tests/strangers/holdups.rs`. They count
plans, of which the median message had to bring almost none in its 2 ms.

**Cost.** A peer whose speed swings wildly may be left a poll later.
