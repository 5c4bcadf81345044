# P9g. A verified session that starts anew was told `capacity` beside ample room

**Status:** fixed

**How it showed.** One case of P9. A session that had holders enough, and had to share them out anew, was told `repairing`, `capacity` and `repairing` within some ms.

**Cause.** A new pipeline has never failed, so until it had a route its wait counted as a slow step, which is called `capacity`. And the wait before a
new start counted as a shortage.

**Fix.** A side that has been started anew counts as being repaired (`Verifier::failed_at`). A lack of holders is a shortage only if some block really
has too few. That case is [P9b](p9b-verified-capacity.md).

**Test.** `a_verified_session_that_waits_to_start_anew_is_not_told_that_room_is_short` in `crates/lab/tests/simulation/notices.rs`.

**Attacked.** Independently, on 20 fresh seeds each. It holds in the test's world, with round trips of 150 ms, and if another peer crashes. If the peer restarted instead, [`capacity` was still said for a moment](p9j-a-holder-that-is-back-is-called-capacity.md) on some seeds.

**Cost.** None.
