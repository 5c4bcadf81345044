# L1d. `relay plan` promised second standbys, and a first to many unequal machines, that placement often missed

**Status:** fixed

**How it showed.** One case of L1, found by measuring [L1c](l1c-unequal-peers-miss-two-chains.md)'s fix beyond its test. Unequal peers with just the room for three chains left some block with two holders in 31 of 60 simulated worlds.
Over 24 with just the room for two left one with a single holder in 23 of 30, and in none of 30 with half a block each to spare.

**Cause.** The plan counted the chains that exist on paper. Placement searches only for two, and only among 24 peers.

**Fix.** The plan promises one standby, and says of more that there is room for them. Beyond 24 unequal machines it counts a block less for each.

**Test.** `no_standby_is_promised_that_placement_may_miss` in `crates/relay/src/plan.rs`.

**Attacked.** Independently, but only by reading. No hole was seen.

**Cost.** For many small machines the plan may say less than they then deliver. `standbys` in its JSON is the room.
