# Sessions that had been hung up still saturated their peer

**Status:** fixed

**Found by** a test of hang-ups on a busy core, for [an earlier fix](gateway-busy-from-its-own-sessions.md).

**How it showed.** After a stream of 16 choices was hung up, 3 of 9 next requests were refused as `busy`.

**Cause.** A peer that is short of CPU takes only 16 sessions. It added each to its count at once, but took those that had ended out only at its next tick, up to 250 ms later or more if it was late.

**Fix.** Before it says that it is saturated, it counts the sessions that are open (`is_saturated` in `protocol/src/server/claims.rs`).

**Test.** `a_late_peer_takes_a_newcomer_as_soon_as_its_sessions_have_been_hung_up` in `crates/protocol/tests/strangers/short_of_cpu.rs`.

**Cost.** None. A request that reaches the gateway before the hang-up does still meets 16 open sessions, and that `busy` is true.
