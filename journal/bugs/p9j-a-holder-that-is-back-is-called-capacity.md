# P9j. A verified session can be told `capacity` for a moment as a holder comes back

**Status:** open (notices)

**How it showed.** In an attack on [P9g](p9g-starting-anew-called-capacity.md), whose peer restarted after 3 s instead of staying away. On 10 of 120 seeds one
session was told `repairing`, then `capacity` just after the peer was back, and `repairing` again 0.2 to 0.8 s later. The caches were nearly empty, and the
whole wait was about 4 s.

**Cause.** Not traced.

**Tried.** Nothing yet.

**Test.** `a_verified_session_whose_holder_restarts_is_not_told_that_room_is_short` in `crates/lab/tests/simulation/known_issues/notices.rs`, expected to fail.

**Cost.** None.

**Known issue.** A verified session whose peer restarts may be told `capacity` for under a second, although there is room.
