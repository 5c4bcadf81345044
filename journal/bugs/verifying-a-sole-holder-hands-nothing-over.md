# A sole holder that is stopped hands nothing over

**Status:** open (waits)

**Found by** an independent test of swarms at their defaults.

**How it showed.** Three more holders had been idle for 40 s when the first got SIGTERM. Its two answers stopped at once, and waited 18 and 36 s.

**Cause.** Unverified blocks are reserved for their sole holder, so that hop gets no standby. A change of sole holder closes both chains, while the old one still serves.

**Tried.** Nothing yet. Only that hop should be replaced, once its successor has caught up.

**Test.** `a_sole_holder_that_leaves_hands_its_answer_to_holders_that_have_joined` in `crates/lab/tests/simulation/public_repairs.rs`, expected to fail.

**Cost.** None.

**Known issue.** An answer that began on a block's only holder is computed again from its start when that peer leaves, even if others have joined since.
