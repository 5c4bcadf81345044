# P9h4. A cut between distant peers still pauses long sessions for over 10 s

**Status:** fixed

**How it showed.** In an attack on [P9h2](p9h2-a-cut-between-very-distant-peers.md)'s fix, with round trips of 200 ms, `real_transport`, uplinks of 40 Mbit/s and prompts of about 600 tokens. The client reaches every peer.
On each of 10 seeds a session waited for over 10 s, and some were told `capacity`. The median of the longest waits had been 17.5 s. It was 12.2 s with that fix and [P9p](p9p-a-bridge-sends-all-rows-again.md)'s. Both have since been undone.

**Cause.** A bridge fetched every row from the first. And the source was blamed before a bridge was due, so the route swung between two sources, each time with a new silence, while hedges filled their uplinks with replays.

**Tried.** Nothing beyond those two changes.

**Fix.** A [bridge](../bridges.md) carries only what its hop lacks, and comes before any hedge. The longest wait of 20 seeds is 6.3 s.

**Test.** `a_cut_between_distant_peers_is_bridged_in_time_for_long_sessions_too` in `crates/lab/tests/simulation/notices.rs`.

**Cost.** None.
