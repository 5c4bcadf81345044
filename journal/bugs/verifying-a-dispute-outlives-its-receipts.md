# A dispute whose receipts had been struck out stalled an answer for good

**Status:** fixed

**Found by** [making witnesses the default](../one-pipeline.md).

**How it showed.** Seed 10 of `relay lab fuzz --ordinary --forge alarms` waited under `capacity` for 300 s, with two honest holders of every block.

**Cause.** Two holders differed, and a third peer's conviction then struck their receipts out. Nothing was left to judge, so they never computed again. But the search for witnesses still demanded a third holder, and so replaced no lost witness.

**Fix.** A split that the ledger no longer shows stops asking for a third holder.

**Test.** `no_false_tap_copy_or_alarm_gets_a_token_past_random_storms` in `crates/lab/tests/simulation/liars.rs`.
