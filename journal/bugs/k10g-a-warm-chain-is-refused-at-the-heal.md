# K10g. At a heal, a session's own warm chain was refused as a newcomer

**Status:** fixed

**How it showed.** In `so_does_it_where_peers_choose_their_blocks`, a session waited 3.002 s after a cut, where 3 are allowed.

**Cause.** It had been repaired at home, so going back to its old chain was a migration, which peers admit as they do newcomers. Others' word that they starve had just reached those peers,
so they refused it, and dropped KV caches that were up to date. It then replayed its whole history.

**Fix.** A standby that has nothing to catch up, and would be refused only for a backlog, is judged as a repair (`readmit` in `protocol/src/server/intake.rs`). It still leaves the room of older sessions that starve.

**Test.** That test, in `crates/lab/tests/simulation/cuts.rs`. It shows this bug only with some draws.

**Cost.** None is known.
