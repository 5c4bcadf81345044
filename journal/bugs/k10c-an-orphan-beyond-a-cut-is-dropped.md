# K10c. A warm replica beyond a cut was thrown away

**Status:** fixed

**How it showed.** On one seed of 80, a real cut of 30 s took 4.0 s to heal. One session replayed all its rows into a new last hop, although the old one had them.

**Cause.** In the first seconds of a cut a session rewires its chain many times. A replica that has fallen silent with a spec unanswered may then have been fed by a peer that
the user never saw, and must be cut back to its trusted rows (`client/provenance/`). Its peer could not be asked to keep those, so it was closed altogether.

**Fix.** An idle replica on a suspect is cut back only once its peer answers again (`client/pipeline/replicas.rs`). Until then it is sent nothing and is in no plan, and a
plan that chooses it cuts it back before the route changes, as for any other. On the same 80 seeds the longest heals are now 3.02 and 2.8 s. The first was not traced, and is on a
seed that also has a late first token.

**Test.** `an_orphan_on_a_silent_peer_keeps_its_trusted_rows_until_that_is_back` in `crates/protocol/src/client/pipeline/reconcile.rs`.

**Attacked.** Independently, for a row that the user never saw. By reading, none can get in: the waiting replica stays tied or disowned, epochs are not used
twice, it is cut back as soon as it has any purpose, its readers stay tied to it, and no later session inherits it. In 16,000 fresh random worlds, a liar forged
or planted rows for standbys or other peers while up to six peers at a time fell silent for 0.5 to 9 s. No token was changed from outside the route, and nothing
hung or panicked. How many of those worlds had such an orphan was not counted.

**Cost.** None.
