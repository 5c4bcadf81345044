# Hidden states hung when the only holder with memory for them died

**Status:** fixed

**How it showed.** In an independent test of sessions, a request for 8 blocks waited out its stall time-out beside an idle, smaller holder, and other requests
were refused meanwhile.

**Cause.** Recordings were held against the holders only before the first chain. Later refusals passed for a shortage. A sole holder's recordings also counted
once, though both chains pass it.

**Fix.** A request that only silent holders have memory for ends as too large after 8 s, in any phase, and the gateway splits it. It keeps nobody out meanwhile.
A sole holder's recordings count for each chain.

**Test.** `a_recording_that_only_a_lost_holder_had_memory_for_is_too_large` and the test after it in `crates/protocol/tests/strangers/cache_ends.rs`.

**Cost.** After a pause of over 8 s the request starts again, in several passes.
