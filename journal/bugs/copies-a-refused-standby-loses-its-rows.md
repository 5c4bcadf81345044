# A standby that was refused as a hop lost its rows

**Status:** fixed

**How it showed.** In a reading of the code. Three runs of `agents`, where a copy has about 40,000 positions, had 44 such refusals.

**Cause.** A peer dropped any replica whose spec it refused, also a standby that a repair or a migration had called on. After a migration its client did not even look for another until its next review.

**Fix.** The peer retains the standby, as it does one that is closed (`protocol/src/server/intake.rs`). The client opens it again from those rows (`Replica::after_refusal`).

**Test.** `a_cold_copy_keeps_its_inputs_when_a_call_finds_no_room` in `crates/protocol/tests/strangers/copies.rs`, and `a_standby_that_is_refused_as_a_hop_stands_by_again_with_its_rows` in `protocol/src/client/pipeline/standbys.rs`.

**Cost.** None. A retained replica gives way to all others.
