# In a very slow swarm, a migration was called a lack of capacity

**Status:** fixed

**How it showed.** Once each mechanism had its own random stream, a session with round trips a hundred times the usual was told `capacity` 16 ms before its token.

**Cause.** Its route changed 31 ms before the old last hop's output arrived, so that was dropped. The new last hop was 6.6 s away. The token's deadline still counted from the last token, as if one route had had all that time.

**Fix.** Where even idle peers cannot give a token before a notice is due, the deadline counts from the change of route, and so at most doubles (`protocol/src/client/session/waiting.rs`).
Switching only just after a token would save the wait too, and was not tried.

**Test.** `nor_with_round_trips_a_hundred_times_longer_as_well` in `crates/lab/tests/simulation/scale.rs`.

**Cost.** In such a swarm, a wait with a change of route in it may be named up to one deadline later.
