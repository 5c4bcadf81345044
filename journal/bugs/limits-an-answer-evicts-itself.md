# An answer with no limit evicted itself at the end of the cache, over and over

**Status:** fixed

**How it showed.** In an independent test of sessions, a chat that repeated itself stopped a few tokens before its end, replayed every 2 s until its stall
time-out, and kept other users out.

**Cause.** Only `max_tokens` was cut to the cache. Drafts and the ring ran on towards the limit that was asked for, so the peer evicted the replica. Each replay
sent the same rows again.

**Fix.** No draft is sent or kept beyond the limit in force, or beyond the holders that answer. The ring opens two windows before that end. `Open::limit` stays
what was asked for: the limit may be learned or raised after some replicas were opened, and a log rejects a whole message that passes its bound.

**Test.** `neither_drafts_nor_a_ring_run_past_the_end_of_a_cache` and the test after it in `crates/protocol/tests/strangers/cache_ends.rs`.

**Cost.** The last 72 tokens or so before the end of a cache pass through the client.
