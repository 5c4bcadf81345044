# P9h3. Among very distant peers, a sound link is now and then called cut

**Status:** open (notices)

**How it showed.** In an attack on [P9h2](p9h2-a-cut-between-very-distant-peers.md)'s fix, in a world with no fault, `real_transport` and blocks of 60 ms. Each row is of the same 1,200 seeds, with 7,200 sessions.

| round trip | `false_repairing`, before and after that fix | sessions told `capacity` | runs with a wait of over 10 s |
| --- | --- | --- | --- |
| 600 ms | 0 to 1 | 19 to 14 | 0 |
| 750 ms | 0 to 8 | 33 to 19 | 0 |
| 850 ms | 0 to 29 | 280 to 236 | 4 to 5 |

**Cause.** By reading: `Pipeline::watch_source` now counts a link as failed once its reader has not heard the source for a second beyond one round trip. A connection that is in slow start can be silent for longer.

**Tried.** Nothing. That fix stays, as the old bug was worse: every real cut at such distances paused sessions for over 10 s, and was called `capacity`. Left to try: allow for slow start on the link before it counts as failed.

**Test.** `a_healthy_chain_of_very_distant_peers_is_not_said_to_be_under_repair` in `crates/lab/tests/simulation/known_issues/notices.rs`, expected to fail.

**Cost.** None.

**Known issue.** Where round trips take 600 ms or more, up to one session in 250 is told `repairing` although nothing has failed.
