# K18. A standby that overstated its rows could hold a session for ever

**Status:** fixed

**How it showed.** `relay lab fuzz --forge copies` left a session stuck on 2 of 400 seeds. No token was wrong. In the one that was traced, a hop of the route had no rows and said so, and no poll blamed anybody.

**Cause.** A status that took back progress was ignored whole (`is_retraction`, in `client/replica/mod.rs`), so that it could not wipe out blame. After one false figure every true status is such a retraction.
The replica should then have been dropped for leaving its specs unanswered. But an answer was overdue only from the *latest* spec on, and a far client polls again before that.
So a hop that answered only pings had no limit either.

**Fix.** An answer is owed from the first spec that had none (`Exchange::owed_since`). And a retraction that answers the latest spec cannot be late, so it counts as a refusal.
With the first alone, the test's session waited 8 s, and 11 s on one redraw of five.

**Test.** `a_session_leaves_a_standby_that_had_claimed_more_rows_than_it_has` and its neighbours, in `crates/protocol/tests/strangers/overstatements.rs`.

**Attacked.** Not independently. `--forge copies` fails none of seeds 0 to 399. A standby that never contradicts itself is left too, but [late](k18b-a-deaf-standby-far-away.md).

**Cost.** None.
