# P9h2. A cut between very distant peers pauses a session for over 10 s

**Status:** fixed

**How it showed.** In an attack on [P9h](p9h-a-cut-between-distant-peers.md), with round trips of 400 ms. The holders of the first two hops are cut off from each other, and the client reaches
all. On each of 10 seeds the longest wait was 10.4 to 11.6 s. Nobody was told `capacity`. At 250 ms no wait was over 10 s. It was not run on the code before that fix.

**Cause.** A [bridge](p9f-many-bridges.md) went up only after time-outs that grow with the round trip, and then fetched and sent every row of the session.

**Tried.** 2d290b0e puts the bridge up a second beyond a dial. At 400 to 800 ms the waits fell from 11 to 16 s to 5 to 8 s, but up to 29 of 7,200 sessions in healthy far worlds were then told `repairing`.
It was undone with four other fixes, as [the gate failed with them](../audit.md#five-fixes-that-were-undone).

**Fix.** A [bridge](../bridges.md) goes up as soon as the link counts as cut, at the latest, which brings no new notice. The longest wait of 20 seeds is 5.3 s. At 800 ms [the reason is still wrong](p9h5-a-cut-between-the-most-distant-peers.md).

**Test.** `a_cut_between_very_distant_peers_is_bridged_within_ten_seconds` in `crates/lab/tests/simulation/notices.rs`.

**Cost.** None.
