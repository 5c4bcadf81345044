# Runs as processes starved their own standbys

**Status:** fixed

**Found by** running one world, with pinned peers and named victims, both simulated and as processes.

**How it showed.** Real pauses were twice the simulator's. With 90 peers, 97% and 95% of the standbys were warm at a break when simulated, and 63% and 74% as processes.
700 processes had a `pause_p99` of 5.5, 3.9 and 3.8 s.

**Cause.** The uplink gauge hands a link no more bulk at a time than its sockets once delivered in one report. Under the lab's edge a row is 128 bytes on the socket, and is charged 16 KB.
So a busy peer had no room beside its steps, and its standbys stayed empty. A volunteer's rows have their true size, so only the lab had the fault.

**Fix.** A node whose link is emulated takes no reports from its sockets. The 90 peers then had 96% and 98% warm, and the 700 a `pause_p99` of 2.4, 2.2 and 3.4 s.

**Tried.** The first guess was late timers, but the pauses were as long with timers 0.4 ms late.

**The check.** `scripts/compare-standbys.py` compares the two modes on 5 peers and 12 sessions. The fault allows about one row at a time, so its world has one feeder, long prompts, and large rows on fast links.
In four other worlds, with slower links and peers, the simulator's standbys were still filling at the breaks too, so they showed nothing. The simulator has 100% warm. Processes, on three cores that also ran builds at a low priority, had:

| | warm | timers late, p99 | passed |
| --- | --- | --- | --- |
| without the fix | 0% | 1 to 2 ms | 0 of 5 |
| with it, two runs at a time | 73% to 100% | 1 to 2 ms | 20 of 20 |
| with it, ten at a time | 31% to 100% | 6 to 9 ms | 7 of 10 |

The last row is why CI does not run it.

**Test.** `sockets_say_nothing_of_an_emulated_link` in `crates/net/src/wire/deliveries.rs`.
