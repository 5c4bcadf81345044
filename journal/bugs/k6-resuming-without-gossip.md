# K6. Without gossip, a session resumed up to 30 s after coverage returns

**Status:** fixed

**How it showed.** `relay lab fuzz --strategy gossip=false` fails one seed in 100 or 200. A session is told `no_holder` until the DHT shows the new
holder, 30 s after it began to serve.

**Cause.** A new holder tells the holders on either side of it, whom stalled clients ask (`Member::tell_neighbours`,
`protocol/src/membership/member/mod.rs`). It knows them only from the DHT, which shows dead peers for minutes and new ones late. So it often tells
only the dead (seed 646). It turns to the bootstrap nodes only if it knows no neighbour at all. A neighbour that restarts also forgets what it was
told.

**Fix.** Without gossip, a peer always tells the bootstrap nodes too, which stalled clients already ask. That mends all seven seeds that were known, and takes
seeds 1,000 to 2,500 from 9 failures to 3, of the kinds that occur with gossip too. Having clients ask a bootstrap node in every round gained nothing more.

**Test.** `without_gossip_a_new_holder_is_found_although_the_dht_shows_it_only_dead_neighbours` in `crates/lab/tests/simulation/recovery.rs`.

**Cost.** Without gossip, a ping to each bootstrap node whenever a peer takes or starts to serve blocks. If those nodes are gone as well as the neighbours, only the DHT
is left, with its lag.
