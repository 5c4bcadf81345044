# A cut between peers was called `capacity` after a hedge across it

**Status:** fixed

**Found by** a simulated test, once another change had redrawn its histories.

**How it showed.** A session left a hop that its reader could not hear, for another on the same side of the cut. After 4.5 s of waiting it was told `capacity`, and a second later `repairing`.

**Cause.** The reader's silence was forgotten with its old source, before it had lasted long enough for a bridge. With no failure on record, the wait passed for a slow peer's.

**Fix.** Leaving a route that has a link which has been silent for longer than a dial and than a token counts as that link's failure (`client/pipeline/bridges.rs`).
Without either bound, very distant or very slow swarms were told `repairing` with nothing wrong.

**Test.** `a_cut_between_distant_peers_is_bridged_in_time_for_long_sessions_too` in `crates/lab/tests/simulation/notices.rs`, which showed it on its seed 32.

**Cost.** None.
