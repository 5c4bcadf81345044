# K11. A client that is short of CPU replaces a dead peer late

**Status:** open (waits)

**Only** on slow machines or links.

**How it showed.** `shared-cores.toml` had waits of up to 12.7 s on some seeds. In the test's world one seed of 40 had a wait of 10.8 s, where 16 had.

**Cause.** Most of it was [the excusing of a dead peer](k11b-a-late-client-excuses-the-dead.md). In what is left, the client gets the core only every one or two
seconds. It takes one turn to poll, two more until a later poll has been answered, and three to open a replica and feed it. Six turns of 1.7 s are over 10 s. Meanwhile the user is told `capacity`.

**Tried.** Excusing less gave fewer waits, but of 19 s. More CPU for clients by `nice` failed. An overloaded client now repeats a poll only to the hop at which the step is
stuck, and its two neighbours (`Pipeline::poll`). On 80 seeds that took the long waits from 12 to 2, the longest from 11.6 s to 10.3 s, and the mean of each seed's longest from 7.2 s to 6.3 s.

**Test.** `a_client_that_is_short_of_cpu_replaces_a_dead_peer_in_time` in `crates/lab/tests/simulation/known_issues/waits.rs`, expected to fail. It
goes on to further seeds until one fails. `a_client_that_gets_its_core_only_in_turns_replaces_a_dead_peer_in_time` in `crates/protocol/tests/strangers/short_of_cpu.rs` scripts turns of 1.7 s,
and is expected to fail whatever is drawn. With turns of 0.5, 1 and 1.7 s its wait was 5.5, 13 and 24 s.

**Cost.** An overloaded client finds a second dead hop of one chain only when the step has reached it.

**Known issue.** A client or gateway that is far short of CPU can now and then take over 10 s to get past a dead peer.
