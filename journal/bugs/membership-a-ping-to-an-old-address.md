# A peer that had just found a relay was reported down

**Status:** fixed

**Found by** a test of routers that failed once.

**How it showed.** About 0.7 s after a peer behind a router had begun to serve, `status` left it out for up to a second, in 7 of 8 swarms.

**Cause.** It was pinged before it had a way in. That ping was overdue after its new address had been announced.

**Fix.** A peer whose address has changed since the ping is pinged again.

**Test.** `a_peer_that_misses_a_ping_at_an_address_that_it_has_left_is_not_reported_down` in `crates/protocol/src/membership/member/tests.rs`.

**Cost.** A peer that dies just after a change of address is reported one time-out later.
