# P9p. A bridge sends a hop all its rows again, over the client's uplink

**Status:** open (waits)

**How it showed.** In the fuzzer's seed 3005722 a client with an uplink of 2 Mbit/s said `no_holder` while its whole chain was answering. Tried apart, with prompts of 500 tokens, a cut between two hops
paused that client's sessions for 14 s, and they were told `capacity`.

**Cause.** The client feeds a hop from where that was at its first status. So a [bridge](p9c-cut-between-peers.md) sends it every row of the session, before the one that it lacks. Rows that come from the source one or two
at a time are also taken for decode steps, which do not wait for room. The uplink falls seconds behind, each answer is to a question that has since been repeated, and such answers show no holder.

**Tried.** A fix was written and works in these worlds, but there was no time left to run the whole suite on its last form, so it is not in the tree. It had three parts:

- When a bridge goes up for any hop but the first, its feed skips to the rows that the hop reports to have, short of the awaited one (`Pipeline::watch_source`). This alone gave the figures below.
- Rows count as steps only once the client's copy has caught up with the session (`Replica::feed`).
- No hedge replaces a hop once a bridge has taken the awaited row past it (`Pipeline::is_target_ready`). Without that, seed 222 of [P9f](p9f-many-bridges.md)'s worlds waits over 10 s.

| client's uplink | sessions | longest wait, as the median of 6 seeds | told `capacity` |
| --- | --- | --- | --- |
| 2 Mbit/s | 2 | 14.5 to 1.0 s | 12 to 0 |
| 10 Mbit/s | 2 | 3.5 to 1.0 s | 0 |
| 10 Mbit/s | 8 | 17.2 to 1.2 s | 38 to 0 |
| 1,000 Mbit/s | 8 | 1.9 s, as before | 0 |

Of 7,500 of P9f's worlds, 31 had a long wait without the fix and 30 with it. With `real_transport`, round trips of 200 ms and short prompts, the wait rose from 4.5 to 6.4 s.

**Test.** `a_cut_between_peers_is_bridged_in_time_although_the_client_s_uplink_is_thin` in `crates/lab/tests/simulation/known_issues/notices.rs`, expected to fail.

**Cost.** None.

**Known issue.** If two peers of a chain cannot reach each other, the client sends one of them the whole session again. On an uplink of a few Mbit/s that can pause its sessions for over 10 s, and is called `capacity`.
