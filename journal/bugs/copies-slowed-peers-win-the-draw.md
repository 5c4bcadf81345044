# Peers that had slowed down won the draw for copies

**Status:** fixed

**How it showed.** In traces of `agents`, a peer that had been ten times slower than usual for a minute was still given new standbys. One session gave up two half-filled ones for it.

**Cause.** The draw for a long context goes by room, and sessions leave a slow peer. Only a standby that existed was checked for its peer's speed, so each review dropped it and could draw it again.
That check also looked only at steps, of which a peer that has had only bulk knows little.

**Fix.** The same check keeps holders out of the draw unless the hop would have no standby, and looks at bulk too (`Cover::is_slowed` in `protocol/src/client/pipeline/standbys.rs`).

**Test.** `a_peer_that_has_slowed_down_draws_no_copy_for_all_its_room` in that file.

**Cost.** None was measured.
