# K10. Real connections heal slowly after a cut

**Status:** open (waits)

**How it showed.** On real machines a region's cut healed in 16 to 26 s, with false `no_holder` notices ([storms.md](../storms.md)). In the simulator
with the real transport, a cut of 5 s takes 3.0 to 4.3 s to heal, and cuts that flap 4.1 to 6.4 s, where others take under 3.

**Cause.** Connections outlive a cut of under 8 s, and come out of it with full buffers, a backed-off timer and a congestion window of one segment.
Only Linux has `TCP_USER_TIMEOUT` (`net/src/transport/socket.rs`), without which longer cuts took 13 and 25 s. The cause on real machines is unknown,
and the simulator does not show it.

**Tried.** A time-out of 3 s cured the short cuts, but would break connections on flaky Wi-Fi. Backing off between plans failed. Left to try: dial a
second connection as soon as a silent peer is heard of again; run the region's cut in network namespaces, and bisect the three commits that storms.md
suspects.

**Test.** `a_short_cut_of_real_connections_costs_its_own_length_and_three_seconds` and `so_do_cuts_that_flap` in
`crates/lab/tests/simulation/known_issues/waits.rs`, expected to fail. The heal on real machines has no test.

**Cost.** None.

**Known issue.** After a whole region was cut off, its sessions have needed up to 26 s to resume on real machines. Expect the same after any long cut
on Windows and macOS.
