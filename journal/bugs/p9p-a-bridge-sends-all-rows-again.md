# P9p. A bridge sends a hop all its rows again, over the client's uplink

**Status:** fixed

**How it showed.** In the fuzzer's seed 3005722 a client with an uplink of 2 Mbit/s said `no_holder` while its whole chain was answering. Tried apart, with prompts of 500 tokens, a cut between two hops
paused that client's sessions for 14 s, and they were told `capacity`.

**Cause.** The client feeds a hop from where that was at its first status. So a [bridge](p9c-cut-between-peers.md) sent it every row of the session, before the one that it lacked. Rows that came from the source one or two
at a time were also taken for decode steps, which do not wait for room. The uplink fell seconds behind, each answer was to a question that had since been repeated, and such answers show no holder.

**Fix.** A bridge starts at the first row that the hop lacks (`Feeder::skip_to`). The running hash still ties that row to those before it. Rows count as steps only once the client's copy has caught up with the session.

| client's uplink | sessions | longest wait, as the median of 6 seeds | told `capacity` |
| --- | --- | --- | --- |
| 2 Mbit/s | 2 | 14.5 to 1.0 s | 12 to 0 |
| 10 Mbit/s | 2 | 3.5 to 1.0 s | 0 |
| 10 Mbit/s | 8 | 17.2 to 1.2 s | 38 to 0 |
| 1,000 Mbit/s | 8 | 1.9 s, as before | 0 |

That changed the timing in [P9f](p9f-many-bridges.md)'s worlds, and seed 222 then waited over 10 s. A bridge that had carried all its rows no longer counted as advancing, so a hedge replaced its source 0.2 s before
the token, and all began again. Now no hedge does that once the awaited row is past the hops that it would replace (`Pipeline::is_past_leavers`). Of 7,500 such worlds 31 had a long wait before, and 30 do now.

**Test.** `a_bridge_is_up_within_ten_seconds_although_the_client_s_uplink_is_thin` in `crates/lab/tests/simulation/notices.rs`.

**Attacked.** Independently, as a part of the attack on [P9h2](p9h2-a-cut-between-very-distant-peers.md), whose sixteen worlds had this fix too. No liar was among them.

**Cost.** With `real_transport`, round trips of 200 ms and short prompts, the same wait rose from 4.5 to 6.4 s. It was 6.8 s before [P9h2](p9h2-a-cut-between-very-distant-peers.md)'s fix.
A client that has saved no copy still fetches the source's rows from the first.
