# A full swarm can tell a verified request that a holder is lacking, if one of two is late for a moment

**Status:** open (notices)

**Only** in rare cases.

**Found by** `a_full_swarm_refuses_verified_requests_as_busy`, which passes on its own draw, and fails with `REDRAW=1` and `2`, of three that were tried. With the first, that is one refusal in 40 runs of 200 verified requests. The second was not traced.

**How it showed.** Every block had two holders, and they were full. One missed a deadline, and answered 15 ms later. A request that was refused in between was told `verifying needs one more holder of blocks 2..10`, and not that it could retry.

**Cause.** `Audit::explain` rewords a refusal as busy if `missing_holder` finds too few holders at that instant, and that counts no suspect. A notice of the same lack is given only once it has lasted.

**Tried.** Nothing yet. A refusal should name a lack only if a notice would.

**Test.** `a_full_swarm_lacks_no_holder_though_one_is_late_for_a_moment` in `crates/lab/tests/simulation/known_issues/notices.rs`, expected to fail.

**Known issue.** In a full swarm whose blocks have two holders, a verified request may be refused with `no_holder` in place of `busy`, if a holder is late with an answer just then.
