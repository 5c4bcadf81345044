# K6. Without gossip, a session resumes up to 30 s after coverage returns

**Status:** open

**How it showed.** `relay lab fuzz --strategy gossip=false` fails one seed in 100 or 200. A session is told `no_holder` until the DHT shows the new
holder, 30 s after it began to serve.

**Cause.** A new holder tells the holders on either side of it, whom stalled clients ask (`Member::tell_neighbours`,
`protocol/src/membership/member/mod.rs`). It knows them only from the DHT, which shows dead peers for minutes and new ones late. So it often tells
only the dead (seed 646). It turns to the bootstrap nodes only if it knows no neighbour at all. A neighbour that restarts also forgets what it was
told.

**Tried.** Telling the bootstrap nodes too, whenever gossip is off, mends all seven seeds that were known, and takes 1,500 fresh ones from 9 failures
to 3, of other kinds.

**Test.** `without_gossip_a_new_holder_is_found_although_the_dht_shows_it_only_dead_neighbours` in
`crates/lab/tests/simulation/known_issues/waits.rs`, expected to fail.

**Cost.** None.

**Known issue.** Under `--no-gossip`, a stalled session can take 30 s to find the peer that has closed a hole, if that peer's neighbours have changed
too.
