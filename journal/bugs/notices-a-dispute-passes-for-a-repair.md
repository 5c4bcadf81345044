# A dispute that is computed again is called a repair

**Status:** open (notices)

**Only** in rare cases.

**Found by** the fuzzer: seeds 121490 and 121550 of 1,950 with `--liars --drafts`. Seed 7705205 of another 1,000 has the same notice 4 s after other sessions' disputes, and was not traced.

**How it showed.** A session was told `repairing` in waits of 8 and 11 s, and was shown no other route.

**Cause.** A hop and its witness differed, and no third holder had settled that. The client took the held tokens back and reopened its replicas on the same peers. A route that has been cut back counts as recovering
(`RouteState::on_cut_back`), and a wait for such a route is called `repairing`. In both seeds the lie had ended half a minute before, so the check finds no fault near the wait either.

**Tried.** Nothing. No notice names a dispute, and `capacity` would be no truer.

**Test.** `a_dispute_that_is_computed_again_on_the_same_peers_is_not_called_a_repair` in `crates/lab/tests/simulation/known_issues/seeds.rs`, expected to fail. It tries many draws.

**Known issue.** While the same peers compute a disputed token again, the session is told `repairing`, although its route does not change.
