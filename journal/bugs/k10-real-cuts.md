# K10. Real connections heal slowly after a short cut, and on a path that is full

**Status:** open (waits)

**How it showed.** On real machines a region's cut healed in 16 to 26 s, with false `no_holder` notices ([storms.md](../storms.md)). In the simulator
with the real transport, cuts that flap took 4.1 to 6.4 s to heal, where others take under 3.

**Cause.** A connection that outlives a cut comes out of it with full buffers and a small congestion window. It is [now replaced](k10d-a-short-cut-leaves-connections-slow.md) if its dialer has had nothing
acknowledged for a second. In a cut of 2 s, many dialers have sent nothing until its last second, and the other side cannot dial a client.

**Tried.** With that fix, cuts that flap heal in 2.2 to 4.7 s, and take over 3 s on 9 of seeds 201 to 220. If a source also dials its reader, a cut of 2 s takes over 3 s on 6 of 20 seeds, against 10 of 16 in
an earlier trial without. But a cut of 5 s then took over 3 s now and then too, so it was not kept. Dialing at the first unacknowledged packet gave 2.4 to 3.3 s on five seeds, and would replace a connection for each
packet that is lost. A time-out of 3 s would break connections on flaky Wi-Fi. Backing off between plans failed.

The region's cut was also run as processes, in two network namespaces 200 ms apart, with activations of full size and on three shared cores (`scripts/cut-region.py --delay-ms 100 --real-links`).
The longest wait after the heal, in s, for each run:

| | before | with a dial beside silent connections |
| --- | --- | --- |
| 60 peers, 100 sessions, a cut of 30 s | 6.7 | 4.4 |
| the same, a cut of 5 s | **28** | **30**, **12** |
| 60 peers, 40 sessions, a cut of 5 s | 3.5 | 5.8 |
| 26 peers, 20 sessions, a cut of 5 s | 7.6, 6.2, 3.9, 6.7 | 6.5, 4.6, 10.0, 4.7 |
| 12 peers, 8 sessions, a cut of 5 s | 3.8, 1.7, 2.2, 1.7 | 3.4, 3.3, 3.2, 3.0, and after a further fix 3.7, 4.0, 2.8, 3.4 |
| the last, simulated | 1.9, 3.3, 2.1, 3.8 | 1.9, 2.0, 1.9, 2.0 |

So heals as slow as those on real machines came only with 100 sessions and a short cut. There the process that delays the packets was overloaded: in the run of 12 s it dropped 55,000. That fits the guess in storms.md, that
the machines' tunnel was at fault, but does not prove it. **And after a cut of 5 s, replacing a connection gains nothing that these runs can show, and loses where little is carried.** The simulator is about a second too kind to it.
In one log the first answer on a new connection took three round trips. A guess is that Linux starts with a window of one segment after repeated SYNs, which is not modelled. Left to try: replace a connection that has come back only if it is behind.

On 35 machines, a heal with 1,580 sessions beyond the cut took 86 s. Most of that was the clients' own planning, and it [now takes 22 s](../three-times.md), on machines that their dials saturate.
On one machine, clients with two fifths of a core for 170 sessions [need 6 to 8 s](../swamped-heals.md), where they needed 22 to 44.

**Test.** `tests/test_cut.py` holds a small region's real cut to the 10 s, and passes. `so_do_cuts_that_flap` in `crates/lab/tests/simulation/known_issues/waits.rs`, expected to fail.

**Cost.** None.

**Known issue.** After a cut of a few seconds, a far session can need 3 to 10 s to resume. Where the path between regions is overloaded, sessions have needed up to 30 s.
