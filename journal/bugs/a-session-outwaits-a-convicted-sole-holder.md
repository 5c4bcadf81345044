# A session that has caught a sole holder lying waits, while newer ones use that peer

**Status:** open (waits)

**How it showed.** `relay lab fuzz --liars --where-possible --seeds 1192,2792`: a newcomer is served past a session that has been under `capacity` for over 10 s.

**Cause.** A peer that fails the known-answer test is usually let take it again after 5 s, which is safe because the other chain checks it. Nobody checks a
sole holder, so the session never uses it again. Convictions belong to a session, and a newcomer's own test finds the peer reformed.

**Tried.** With a pardon, the peer need only ignore the second test to be trusted again.

**Test.** `a_sole_holder_that_has_recovered_serves_the_session_that_caught_it_before_a_newer_one` in `crates/protocol/tests/strangers/sole_holders.rs` is expected to fail.
`a_sole_holder_that_fails_the_known_answer_test_is_not_trusted_again` before it guards the rule.

**Cost.** None.

**Known issue.** A session that has caught a block's only holder computing wrongly waits for another holder, even if that peer recovers. Ask again.
