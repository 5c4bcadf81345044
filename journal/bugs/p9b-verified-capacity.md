# P9b. Verified sessions are told `capacity` beside ample room

**Status:** open (notices)

**How it showed.** While one of a block's two holders is away, verified sessions are told `repairing`, and after 8 s `capacity`, with the caches
nearly empty.

**Cause.** `Verifier::queue` (`protocol/src/client/verify/mod.rs`) counts the lack of a holder that a chain may use as a queue of no length.
`stall::name` calls any repair that has met a queue `capacity` after `LONGEST_REPAIR`. That is also what makes peers keep newcomers out for such a
session.

**Tried.** Only traced. The fix: keep the notice apart from the claim to go first. Say `no_holder` while some block has under two holders, and
`repairing` while the session starts anew.

**Test.** `a_verified_session_that_lacks_a_witness_is_not_told_that_room_is_short` in `crates/lab/tests/simulation/known_issues/notices.rs`, expected
to fail.

**Cost.** None.

**Known issue.** A verified session that waits for a second holder is told `capacity`, although room is not what it lacks.
