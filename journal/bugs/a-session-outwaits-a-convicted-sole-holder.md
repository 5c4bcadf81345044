# A session that has caught a sole holder lying waits, while newer ones use that peer

**Status:** fixed

**Found by** the fuzzer, with `--liars --where-possible`: seeds 2896, 71748 and 71768.

**How it showed.** A newcomer was served past a session that had been under `capacity` for over 10 s, and stayed there for minutes.

**Cause.** Nobody checks a sole holder, so a session never again uses one that has failed the known-answer test. Convictions belong to a session, and a newcomer's own test finds the peer reformed.

**Fix.** The session looks for another holder for 8 s, and then ends with the error that it had at its stall time-out. Its tokens are in doubt, and its user can ask again.
A pardon was tried first: the peer then need only ignore the second test to be trusted again.

**Test.** `a_session_that_has_caught_its_sole_holder_ends_before_newer_ones_have_passed_it_for_long` in `crates/protocol/tests/strangers/sole_holders.rs`, and
`no_session_waits_on_for_a_sole_holder_that_has_spoilt_it` in `crates/lab/tests/simulation/sole_holders.rs`.

**Cost.** Such an answer ends even if its tokens were right, and a holder would have come a minute later.
