# What a volunteer had given was 0 again after a restart

**Status:** fixed

**How it showed.** On the terminal, in `relay status`, on the dashboard and in the metrics, even with `--data`.

**Cause.** The totals were only in memory.

**Fix.** They are in `relay-totals.json`, beside the peer's identity. Saving on a timer alone would let a counter fall a little at `kill -9`, which Prometheus takes for a new start, and so for a burst of all the
work so far. So they are saved before anybody is shown them (`crates/net/src/ledger.rs`), and the peer's own review asks each second. The file is overwritten in place, which needs no room and no sync.
It has a checksum. A damaged one is told of and kept, and the count begins again.

**Test.** `crates/relay/tests/swarm/totals.rs`, and `test_a_peer_that_is_killed_at_work_comes_back_with_no_less_than_it_has_shown` in `tests/test_metrics.py`.

**Attacked.** Only by those tests. A full disk, one that hangs and a power cut were not tried.

**Cost.** A write of 128 bytes each second while the peer works, and one for each question. An answer waits for it, for 0.5 s at most. `kill -9` loses up to a second that nobody was shown,
and a power cut what the system had not written out.
