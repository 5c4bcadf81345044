# P9h2. A cut between very distant peers pauses a session for over 10 s

**Status:** fixed

**How it showed.** In an attack on [P9h](p9h-a-cut-between-distant-peers.md), with round trips of 400 ms. The holders of the first two hops are cut off from each other, and the client reaches
all. On each of 10 seeds the longest wait was 10.4 to 11.6 s. Nobody was told `capacity`. At 250 ms no wait was over 10 s. It was not run on the code before that fix.

**Cause.** A [bridge](p9f-many-bridges.md) went up only once the reader had not heard its source for both peers' time-outs together. Those allow for rows ahead and for slow start, and came to about 5 s.
By then the source had been blamed and replaced. The new route lay across the same cut, so the session was cut back, and all rows were carried from the first.

**Fix.** After the first token a bridge is due at the latest a second beyond a dial between the two, and as before no sooner than 1.5 s (`Pipeline::watch_source`). That does not hold if the source says that its
uplink is full. On a route that has yielded a token the link counts as failed a second beyond one round trip, since no dial is needed. Otherwise the wait was called `capacity` from 600 ms on.
That holds only for round trips under a second: with longer ones a healthy world was told `repairing`.

| round trip | median of a run's longest wait | runs over 10 s | sessions told `capacity` |
| --- | --- | --- | --- |
| 20 ms | 1.8 s, as before | 0 | 0 |
| 150 ms | 5.1 to 4.1 s | 0 | 0 |
| 400 ms | 11.1 to 4.9 s | 12 to 0 | 0 |
| 400 ms, with `real_transport` | 12.0 to 7.3 s | 12 to 0 | 0 |
| 600 ms | 13.5 to 7.0 s | 12 to 0 | 60 to 0 |
| 800 ms | 15.7 to 8.4 s | 12 to 0 | 94 to 0 |

Each row is of the same 12 fresh seeds, with 8 sessions. The figures are from before [P9p](p9p-a-bridge-sends-all-rows-again.md)'s fix.

**Test.** `a_cut_between_very_distant_peers_is_bridged_within_ten_seconds` and the test after it, in `crates/lab/tests/simulation/notices.rs`.

**Attacked.** Independently, together with [P9p](p9p-a-bridge-sends-all-rows-again.md)'s fix, on 10 fresh seeds each. The cut was both ways, one way, flapping, or before the last hop, at 500 ms, and at 300 ms with
`real_transport` and much jitter. Runs with a wait of over 10 s fell from 45 of 80 to none. [Long sessions](p9h4-a-cut-under-long-sessions.md) still wait longer, and the fix brought [a rare false notice](p9h3-a-slow-far-link-is-called-cut.md).

**Cost.** Between distant peers the client may carry rows for a link that was only held up for some seconds.
