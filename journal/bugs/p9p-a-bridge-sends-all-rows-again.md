# P9p. A bridge sends a hop all its rows again, over the client's uplink

**Status:** fixed

**How it showed.** In the fuzzer's seed 3005722 a client with an uplink of 2 Mbit/s said `no_holder` while its whole chain was answering. Tried apart, with prompts of 500 tokens, a cut between two hops
paused that client's sessions for 14 s, and they were told `capacity`.

**Cause.** The client feeds a hop from where that was at its first status. So a [bridge](p9c-cut-between-peers.md) sent it every row of the session, before the one that it lacked. Rows that came from the source one or two
at a time were also taken for decode steps, which do not wait for room. The uplink fell seconds behind, each answer was to a question that had since been repeated, and such answers show no holder.

**Tried.** c586f497 starts a bridge at the first row that its hop lacks. With an uplink of 2 Mbit/s the longest wait fell from 14.5 to 1.0 s.
It was undone with four other fixes, as [the gate failed with them](../audit.md#five-fixes-that-were-undone).

**Fix.** A bridge [keeps no log](../bridges.md), and carries only the rows that its hop lacks. The longest wait of 20 seeds is 0.4 s.

**Test.** `a_cut_between_peers_is_bridged_in_time_although_the_client_s_uplink_is_thin` in `crates/lab/tests/simulation/notices.rs`.

**Cost.** None.
