# S3, K4. A demand that was never admitted, or a replay that was sent slowly, closed an idle peer

**Status:** fixed

**How it showed.** A stranger got in for one position, sent a spec for more than the KV cache, and then a token every 3 s. All of 20 newcomers and 20
repairs were refused. One long replay that was promised and sent as slowly did the same for as long as it liked.

**Cause.** Forecasts and quotes counted whatever the latest spec said, for as long as any row came every few seconds.

**Fix.** They count what is believed of it (`server/promise.rs`). A later length is believed up to 1,024 positions beyond the admitted one or the rows
received, and its end as far as a session's may be. Once the peer has waited 30 s for a replay's rows and got under 32, it believes only as many as would come in 5
minutes at that rate. That threshold has [since gone](peer-a-long-replay-loses-its-room.md). A stranger that keeps starting afresh is [charged for it](peer-fresh-promises-closed-a-peer.md).
A session's claimed pace and end are likewise held to its rows so far: at most eight times as fast, and at most an hour or 1,024 positions ahead.

**Test.** `a_slow_session_that_says_it_will_soon_fill_the_cache_loses_that_room_for_good`,
`a_standby_that_stays_though_it_was_refused_reserves_no_more_than_a_session_could_grow`,
`a_claim_that_was_never_granted_reserves_nothing`, `a_later_spec_neither_fills_the_cache_nor_the_queue_with_rows_that_never_come` and
`a_replay_that_is_sent_slowly_soon_keeps_neither_its_room_nor_its_place_in_the_queue` in `crates/protocol/tests/strangers/claims.rs`.

**Attacked.** Honest replays were sent slowly among newcomers. One of four minutes kept its room, and [one of ten did
not](peer-a-long-replay-loses-its-room.md). By reading, no demand that is valid can overflow the new arithmetic.

**Cost.** An honest replay or prefill that a slower hop holds to a row a second or less reserves its room 5 minutes ahead, and not all at once. On a peer
that fills up meanwhile it can be evicted.
