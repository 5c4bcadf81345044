# A sole holder that is stopped hands nothing over

**Status:** fixed

**Found by** an independent test of swarms at their defaults.

**How it showed.** Three more holders had been idle for 40 s when the first got SIGTERM. Its two answers stopped at once, and waited 18 and 36 s. Both went to the same holder.

**Cause.** Unverified blocks were reserved for their sole holder, so that hop got no standby. A change of sole holder closed both chains, while the old one still served.

**Fix.** The holder that would succeed it, its *heir*, stands by for both chains, and has no part in a token until then. At the change only that hop is replaced, and a leaver serves until its heir has caught up.
Among equal holders each session has its own heir.

**Test.** `a_sole_holder_that_leaves_hands_its_answer_to_holders_that_have_joined` in `crates/lab/tests/simulation/public_repairs.rs`.

**Cost.** One heir computes both standbys, and so is ready later than two peers would be. In the test, a crash 40 s after it had joined still cost 12.5 s.
