# After a run on a late date, a node remembered no new peers

**Status:** fixed

**Found by** reading each place that deletes or replaces a file.

**How it showed.** With 64 remembered peers whose files were dated next year, each newly met peer was deleted as soon as it was saved.

**Cause.** The files with the earliest dates are forgotten first, and the dates were the clock's.

**Fix.** Each file is dated after the latest that is there.

**Test.** `peers_that_were_met_under_a_late_date_do_not_crowd_newer_ones_out` in `crates/relay/src/swarm/acquaintances.rs`.

**Cost.** None.
