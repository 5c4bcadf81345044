# P9h. A cut between distant peers is still called `capacity`

**Status:** open (notices)

**How it showed.** In an attack on [P9c](p9c-cut-between-peers.md), with round trips of 150 ms in place of 20. On each of 10 seeds all 8 sessions were told
`capacity`, and the longest wait was 7.4 to 8.9 s. In the two that were looked at, `capacity` came 4.5 s into the wait, and `repairing` about 2 s later. Without
the cut there is no notice.

**Cause.** Not traced. Probably the wait counts as a slow step until a bridge is called for, and at this distance the three time-outs before that outlast the
time at which a slow step must be given a reason.

**Tried.** Nothing yet.

**Test.** `a_cut_between_distant_peers_is_not_called_a_shortage` in `crates/lab/tests/simulation/known_issues/notices.rs`, expected to fail.

**Cost.** None.

**Known issue.** If distant peers of a chain cannot reach each other, the session is told `capacity` for some seconds before it is told `repairing`.
