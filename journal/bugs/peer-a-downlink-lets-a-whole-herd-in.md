# A peer's downlink let a whole herd in

**Status:** fixed

**How it showed.** In the gate's `two-sites`, a repair was quoted a queue of 1.7 s, and a second later one of 11 s. It got 50 rows a second.

**Cause.** A downlink's quote left out each replay that had no row yet, and a herd's specs all come before any of its rows. The uplink's quotes [had been mended](../replay-queues.md) for just that.

**Fix.** For its first second a repair counts in other repairs' quotes, with or without rows (`downlink_queue_ms` in `protocol/src/server/intake.rs`). It gets no newcomer refused.

**Test.** `a_downlink_s_quotes_count_a_herd_before_its_rows_come_but_not_for_long_without_them` in `crates/protocol/tests/strangers/herds.rs`.

**Cost.** None was measured.
