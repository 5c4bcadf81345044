# P9j. A verified session can be told `capacity` for a moment as a holder comes back

**Status:** fixed

**How it showed.** One case of P9. In an attack on [P9g](p9g-starting-anew-called-capacity.md), whose peer restarted after 3 s instead of staying away. On 10 of 120 seeds one
session was told `repairing`, then `capacity` just after the peer was back, and `repairing` again 0.2 to 0.8 s later. The caches were nearly empty, and the
whole wait was about 4 s.

**Cause.** A plan that finds only holders of the other side is noted as a shortage, and stands until the next plan. The verifier called that a repair only
while a side had no holder that it might use. Once the peer was back it had one, and the old plan's shortage was taken at its word.

**Fix.** A shortage records whether room was lacking (`Shortage::lacks_room`). One that comes only from holders that a side must not use is a repair, for
any session under way, also while it starts anew.

**Test.** `a_verified_session_whose_holder_restarts_is_not_told_that_room_is_short` in `crates/lab/tests/simulation/notices.rs`.

**Attacked.** Independently, on 30 fresh seeds each, with the peer away for 1, 2 and 5 s, and for 3 s with round trips of 150 ms. Nobody was told `capacity`.

**Cost.** None.
