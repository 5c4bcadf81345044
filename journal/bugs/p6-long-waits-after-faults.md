# P6. Waits of 11 to 40 s after faults, with every block held

**Status:** open (waits)

**How it showed.** As processes, among slow peers or with long contexts. Six sessions took two of three holders that came back together, and waited 21
s where 14.5 would do. A session moved to cold peers 0.6 s after its old one had answered again. Nine of 70 peers vanished, and left some blocks one
small holder.

**Cause.** Partly arithmetic. In the test a replay takes about 7 s, so with two for each holder the second ends after 10 s however they are spread.
Admission let in more than could be replayed in time after the loss of all three. The rest is choice: `urgency`
(`protocol/src/client/pipeline/replan.rs`) looks again at a repair that has a route only on news from its own peers, so it does not notice another
holder that has fallen idle. The move after a heal was not traced.

**Tried.** Only traced. In the test's world the wait is 20 s when the sessions spread evenly, and 23 s when they do not. Left to try: plan a queued
replay again when its quote exceeds a replay on an idle holder; make no move for some seconds after a repair has ended; even out the cache of free
peers before a loss.

**Test.** `long_sessions_resume_in_time_when_their_holders_come_back_empty` in `crates/lab/tests/simulation/known_issues/waits.rs`, expected to fail.
The move after a heal and the uneven cache have no test.

**Cost.** None.

**Known issue.** With slow peers or long contexts, sessions can wait 10 to 40 s after a loss although every block has a holder, while their KV caches
are rebuilt one after another.
