# P9b. Verified sessions are told `capacity` beside ample room

**Status:** open (notices)

**How it showed.** While one of a block's two holders is away, verified sessions are told `repairing`, and after 8 s `capacity`, with the caches
nearly empty.

**Cause.** `Verifier::queue` (`protocol/src/client/verify/mod.rs`) counts the lack of a holder that a chain may use as a queue of no length.
`stall::name` calls any repair that has met a queue `capacity` after `LONGEST_REPAIR`. That is also what makes peers keep newcomers out for such a
session.

**Tried.** A session that has holders enough and only starts anew is now told `repairing` ([P9g](p9g-starting-anew-called-capacity.md)). What is left
is a block with too few holders: one, or two that disagree with nobody to decide. None of the three reasons is true of that. `no_holder` promises that
no holder answers, `repairing` that the wait ends by itself within 10 s, and the checker holds the client to both. `docs/VERIFIED.md` promises
`capacity` here, and two tests in `simulation/liars.rs` demand it. So no other word was tried: the fix is a fourth reason, which changes the
interface.

**Test.** `a_verified_session_that_lacks_a_witness_is_not_told_that_room_is_short` in `crates/lab/tests/simulation/known_issues/notices.rs`, expected
to fail.

**Cost.** None.

**Known issue.** A verified session that waits for a second holder is told `capacity`, although room is not what it lacks.
