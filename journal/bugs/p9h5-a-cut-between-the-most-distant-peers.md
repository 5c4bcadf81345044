# P9h5. A cut between peers that are 800 ms apart is called `capacity`

**Status:** open (notices)

**Only** on slow machines or links.

**How it showed.** In the world of [P9h2](p9h2-a-cut-between-very-distant-peers.md), with round trips of 800 ms. On each of 20 seeds a session was told `capacity`. The longest wait was 8.5 s.

**Cause.** A link counts as cut once its reader has waited a second beyond a dial, which here is 3.4 s. The poll that sets that off and the one that reports it add 2 s, so the wait has been given its reason by then.

**Tried.** 2d290b0e allowed no dial for a link that had carried a token. Up to 29 of 7,200 sessions in healthy far worlds were then told `repairing`.

**Test.** `a_cut_between_peers_that_are_most_of_a_second_apart_is_not_called_a_shortage` in `crates/lab/tests/simulation/known_issues/notices.rs`, expected to fail.

**Cost.** None.

**Known issue.** Where round trips take 800 ms, a cut between two peers of a chain pauses its sessions for about 8 s, and they are told `capacity`.
