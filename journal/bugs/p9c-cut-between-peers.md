# P9c. A cut between peers makes a route swing, and is called `capacity`

**Status:** fixed

**How it showed.** One case of P9. The holders of one hop could not reach those of the next, and the client reached them all. As processes a session changed chains 12
times in 4 s, and got no token for 5 s. In the simulator, where such packets vanish and no connection breaks, one changed 27 times and waited 28 s.

**Cause.** The client carries the rows between two peers once the reader has not heard its source for three time-outs. That is a *bridge*. But the
hedge against a stuck hop comes at about the same time. Each new route started the reader's silence again, and dropped the copy that the bridge had
begun. That copy starts from the first row, and until it reached the last, the source was blamed for sending nothing, which brought the next hedge.

**Fix.** The silences of one wait's routes add up. Rows that have reached the client for a bridge count as the source's
progress, at their expected rate. Once a second route lies across a cut, no hedge replaces it while its bridge keeps that rate. A wait that needs a
bridge is called `repairing`. [A cheaper bridge](../bridges.md) has since replaced all but the last of these rules.

**Test.** `a_cut_between_peers_is_not_called_a_shortage` in `crates/lab/tests/simulation/notices.rs`, which now also demands that no wait lasts over
10 s. On its first seed the longest fell from 23.3 s to 4.9.

**Attacked.** Independently, with 8 sessions and 10 fresh seeds each: a cut at the other boundary, in either direction alone, with four holders a hop, and with
clients of 100 Mbit/s. No wait was over 3.9 s or called `capacity`. With round trips of 150 ms, waits reached 8.9 s and [were still called that](p9h-a-cut-between-distant-peers.md).

**Cost.** After one hedge in vain, a session waits for its bridge although a further hedge might have been quicker. The client still does not remember
which peers cannot reach each other, so a session may later migrate across the same cut, and pause for some seconds again.
