# K18. A standby that overstates its rows can hold a session for ever

**Status:** open (waits)

**How it showed.** `relay lab fuzz --forge copies` left a session stuck on 2 of 400 seeds. No token was wrong. In the one that was traced, a hop of the route had no rows and said so, and no poll blamed anybody.

**Cause.** A status that takes back progress is ignored whole (`is_retraction`, in `client/replica/mod.rs`), so that it cannot wipe out blame. After one false figure every true status is such a retraction. The client goes on believing that the replica has caught up. A near one soon drops it for leaving its specs unanswered, but a far one polls again before any is overdue.

**Tried.** Nothing yet. A retraction that answers the latest spec cannot be late, and could count as a refusal.

**Test.** `a_session_leaves_a_standby_that_had_claimed_more_rows_than_it_has` in `crates/protocol/tests/strangers/overstatements.rs`, expected to fail.

**Cost.** None.

**Known issue.** A standby that claims rows which it lacks, and later admits that, can stall a far client's session that fails over to it.
