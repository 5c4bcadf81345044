# K14c. A new client was told `no_holder` where round trips take seconds

**Status:** fixed

**How it showed.** In a healthy world with round trips a hundred times longer than usual, a prompt was told `no_holder` 10.7 s after its client had
started.

**Cause.** What adverts say of distances is believed only up to a limit, which grows with the shortest round trip that the client has timed. The limit
was applied when its view changed, and that was before it had timed any. So it took 0.8 s for a far round trip, in place of 6.3, and healthy holders
seemed to miss their questions.

**Fix.** The limit is applied again at each answer (`Shared::limit_far_round_trip`).

**Test.** `a_first_timing_lifts_the_limit_on_how_far_peers_are_believed_to_be` in `crates/protocol/src/client/shared.rs`.

**Attacked.** Independently, in the distant world of `simulation/scale.rs`, slowed 30 and 100 times, on 6 fresh seeds each. None of some 1,700 sessions was told
of any stall.

**Cost.** None.
