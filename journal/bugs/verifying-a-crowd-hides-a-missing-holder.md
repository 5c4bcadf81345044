# A crowd of invented peers could make a client forget a missing second holder

**Status:** fixed

**How it showed.** A reading of the code. A unit test then showed it. It was not tried on real processes.

**Cause.** The census keeps 2,048 peers that have left the membership table. One that was dropped beyond that stopped counting, so its blocks could be served
unverified by the crowd's maker.

**Fix.** The blocks of a dropped peer count as having several holders for an advert's lifetime. Of peers that are otherwise alike, those go first that no block
would miss.

**Test.** `a_crowd_of_invented_peers_does_not_make_a_missing_holder_stop_counting` in `crates/protocol/src/client/verify/census.rs`.

**Cost.** Such a crowd delays the fallback by up to 240 s, as one invented advert already does.
