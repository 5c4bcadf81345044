# In a storm, a verified token can come through a hop that its route does not show

**Status:** open (notices)

**Only** in rare cases.

**Found by** the fuzzer: seeds 7702916 and 7703275 of 1,300 with `--drafts --forge receipts`. Each shows it on one of 30 draws, with and without [the change for herds](../verified-herds.md).

**How it showed.** A token came through a peer that had been a hop of the session, but was not in the route that was shown. The tokens were right.

**Cause.** Not found. The two sessions that were looked at had each been shown two routes in one millisecond, as held tokens were let through. So the suspect is the gate, which holds a change of route back behind the tokens
that were picked before it (`show_chains` in `protocol/src/client/session/gate.rs`). In 7703275 the token was the answer's last, and came 9 s after those routes.

**Tried.** No fix yet.

**Test.** `a_verified_token_comes_through_the_route_that_is_shown` in `crates/lab/tests/simulation/known_issues/seeds.rs`, expected to fail. It tries many draws.

**Known issue.** In 2 of 4,600 simulated storms with liars, a verified session's `route` did not name a peer that a token came through. The token was right.
