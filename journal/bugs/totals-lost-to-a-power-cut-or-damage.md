# A power cut or a damaged file lowered a volunteer's totals

**Status:** fixed

**How it showed.** Found by reading the manual against the promises. A power cut took about 30 s off totals that had been shown, and damage restarted them at 0.

**Cause.** There was one file, and it was never synced.

**Fix.** The file is synced before its totals are shown, and a copy beside it stands in if it is damaged. A file that is missing still means 0, since users are told to delete it for that.

**Test.** `damaged_totals_are_told_of_and_kept_and_cost_nothing_else` in `crates/relay/tests/swarm/totals.rs`, which used to expect 0. No test cuts the power.

**Cost.** One sync each second while the peer works. A question about the peer waits for it, for 0.5 s at most.
