# S13. Thousands of empty replicas made every spec costly, and filled a peer's table

**Status:** fixed

**How it showed.** A spec took 200 to 400 µs beside 8,000 empty replicas, and 1 µs beside 10, so a session lost a quarter of its pace. With 8,192 of
the highest rank, an idle peer refused 8 of 20 newcomers and repairs (the fifth way of S3). S13's claims to starve are under S3 and K4.

**Cause.** A replica that neither had nor reserved KV cache was counted against no limit but that of the table.

**Fix.** A peer keeps one such replica for each page of its KV cache, and 64 more. Beyond that the address that has the most loses its oldest
(`Table::surplus`).

**Test.** `a_spec_costs_about_as_much_however_many_empty_replicas_a_stranger_has` and `a_table_that_is_full_of_empty_replicas_has_room_for_a_session`
in `crates/protocol/tests/strangers/claims.rs`.

**Attacked.** By reading only: honest standbys that have yet to compute count as such replicas too, but only beyond one for each page, where they
could not all have fitted.

**Cost.** None for honest clients, whose replicas each reserve a page when they are admitted.
