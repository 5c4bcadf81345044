# P9c. A cut between peers makes a route swing, and is called `capacity`

**Status:** open (notices)

**How it showed.** The holders of one hop could not reach those of the next, and the client reached them all. As processes a session changed chains 12
times in 4 s, and got no token for 5 s. In the simulator, where such packets vanish and no connection breaks, one changed 27 times and waited 28 s.

**Cause.** Not traced in full. Each peer answers the client, so none is a suspect. The reader's warning lays the blame on its source
(`Pipeline::note_status`, `protocol/src/client/pipeline/events.rs`), whose next answer clears it. A step that is late with no failure is
`WaitReason::Slow`, which `stall::name` always calls `capacity`.

**Tried.** Nothing yet. Left to try: remember for some time which pairs of peers passed nothing, for all of a client's sessions, and carry the rows
through the client at such a boundary.

**Test.** `a_cut_between_peers_is_not_called_a_shortage` in `crates/lab/tests/simulation/known_issues/notices.rs`, expected to fail.

**Cost.** None.

**Known issue.** If peers cannot reach each other although the client reaches them all, a session can swing between chains and pause, and is told
`capacity`.
