# K11. A client that is short of CPU replaces a dead peer late

**Status:** open (waits)

**How it showed.** `shared-cores.toml` has waits of up to 12.7 s on some seeds. In the test's world half of the seeds have waits of 10 to 13 s, most
of which pass before the new route.

**Cause.** A waiting session polls every hop of its chain, which keeps the core full. And the client excuses its peers for its own lateness
(`protocol/src/health/lag.rs`, `failure_detector.rs`), so the deadline of the dead one recedes as long as that lasts. Meanwhile the user is told
`capacity`.

**Tried.** Excusing less gave fewer waits, but of 19 s. More CPU for clients by `nice` failed. Left to try: poll only the hop at which the step is
stuck, and count a peer as silent when others have answered questions that were asked later.

**Test.** `a_client_that_is_short_of_cpu_replaces_a_dead_peer_in_time` in `crates/lab/tests/simulation/known_issues/waits.rs`, expected to fail.

**Cost.** None.

**Known issue.** A client or gateway that is far short of CPU can take over 10 s to get past a dead peer.
