# S6. A few messages left a peer spinning after the stranger had gone

**Status:** fixed

**How it showed.** Two replicas in a ring, with `pace_ms = 0` and `warn_after_ms`, took a whole core until they were evicted. Between two peers they
kept up 20 Mbit/s. A ring with a huge `window` likewise computed on to its limit with no client.

**Cause.** The first hop asked after its overdue token, the last answered with its latest one, and that repeat counted as being fed, so the next
question was due at once.

**Fix.** Only rows beyond all that the source has sent before start a new watch, so there is at most one question for each new row
(`server/replica/inputs.rs`). A window counts for at most 64 tokens; clients ask for 32 or fewer.

**Test.** `a_ring_that_its_client_has_left_does_not_keep_a_peer_spinning` and
`a_ring_soon_stops_without_its_client_however_wide_a_window_that_has_named` in `crates/protocol/tests/strangers/claims.rs`.

**Attacked.** By reading only: a source that sends rows far ahead silences no watch but that of its own reader.

**Cost.** A first hop asks after one overdue token once, as other hops always did. If its source fails after answering, the client finds that by its
own polls.
