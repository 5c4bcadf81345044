# S2. A stranger could evict all the running sessions of a peer

**Status:** fixed

**How it showed.** In two ways. It was granted 7,900 of 8,000 positions, claimed 1 so that others were let in, and then sent its 7,900 rows. Or it
sent three times as many rows as it was granted, which passed the limit on saved rows. Four of four running sessions went before it did.

**Cause.** Forecasts went by the latest claim, and the order of eviction by a grant that never shrank. Forecasts counted one saved row for each
position, and the order of eviction allowed three.

**Fix.** A grant is cut back to each lesser claim, in length, end and pace (`Grant::cut_back`). When saved rows are short, a replica that has more of
them than its grant has positions loses its protection.

**Test.** `a_claim_that_has_shrunk_takes_its_grant_with_it` and `rows_that_are_only_saved_evict_nobody` in
`crates/protocol/tests/strangers/claims.rs`; `what_a_replica_has_ceased_to_claim_needs_a_new_forecast` in `crates/protocol/src/server/grant.rs`.

**Attacked.** By reading only: a claim that is hidden by turning standby, by lapsing or by a lease's end needs a new admission or has lost its grant.

**Cost.** A session that slows down and then speeds up again needs a new forecast. If saved rows run out, a replay that has outrun its compute goes
before sessions that came later.
