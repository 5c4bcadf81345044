# K10. Real connections heal slowly after a very short cut, and on a path that is full

**Status:** open (waits)

**How it showed.** On real machines a region's cut healed in 16 to 26 s, with false `no_holder` notices ([storms.md](../storms.md)). In the simulator
with the real transport, cuts that flap took 4.1 to 6.4 s to heal, where others take under 3.

**Cause.** A connection that outlives a cut comes out of it with full buffers and a small congestion window. It is [now replaced](k10d-a-short-cut-leaves-connections-slow.md) if its dialer has had nothing
acknowledged for a second. In a cut of 2 s, many dialers have sent nothing until its last second, and the other side cannot dial a client.

**Tried.** With that fix, cuts that flap heal in 2.2 to 4.7 s, and take over 3 s on 9 of seeds 201 to 220. If a source also dials its reader, a cut of 2 s takes over 3 s on 6 of 20 seeds, against 10 of 16 in
an earlier trial without. But a cut of 5 s then took over 3 s now and then too, so it was not kept. Dialing at the first unacknowledged packet gave 2.4 to 3.3 s on five seeds, and would replace a connection for each
packet that is lost. A time-out of 3 s would break connections on flaky Wi-Fi. Backing off between plans failed.

**Test.** `so_do_cuts_that_flap` in `crates/lab/tests/simulation/known_issues/waits.rs`, expected to fail.

**Cost.** None.

**Known issue.** After a cut of about 2 s, a far session can need 5 s to resume. After a whole region was cut off, its sessions have needed up to 26 s on real machines.
