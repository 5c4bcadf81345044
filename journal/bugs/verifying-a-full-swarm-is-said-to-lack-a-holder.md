# Just after a crash, a full swarm refuses a request for want of a second holder

**Status:** fixed

**Found by** an independent test of the core, on real processes.

**How it showed.** One of two full holders crashed. In the next 4 s, some requests at the default were refused as `no_holder`, and the rest as `busy`.

**Cause.** `busy` became `no_holder` whenever one chain lacked a holder at that moment. But such a request would have gone on without it, had there been room.

**Fix.** A request that may go unverified, and that is refused because peers have said that they are full, is `busy`.

**Test.** `a_full_swarm_that_has_just_lost_a_second_holder_is_busy` in `crates/protocol/tests/strangers/survivors.rs`.

**Cost.** None.
