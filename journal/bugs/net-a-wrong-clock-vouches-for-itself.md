# Without gossip, a gateway lost a peer with a wrong clock after four minutes

**Status:** fixed

**How it showed.** Found by an independent test of networks. One of two peers had a clock that was an hour off. The gateway then said that no peer held its blocks, 6 times of 6.

**Cause.** A peer's own watcher dials it on loopback, so its own date counted as a report, and tied with the other peer's. It then dated its DHT entries by its own clock.

**Fix.** A report from loopback that agrees with the node's own clock is not counted.

**Test.** `its_own_machine_does_not_vouch_for_a_wrong_clock` in `crates/net/src/clock_offset.rs`.

**Cost.** None.
