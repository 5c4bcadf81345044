# Peers that differ on whether their shard has split keep moving

**Status:** open (other)

**Only** in rare cases.

**Found by** further seeds of [the world of small shards](k105-small-shards-never-settle.md). One of 26 shows it, before placement had one score and after.

**How it showed.** On seed 12, 210 idle peers made over 100 moves in 180 s. No promise broke.

**Cause.** Not traced to the end. Of twelve moves that were read, some peers counted 44 fellows and others 88 to 98, so they differ on their shard's depth. Each then evens out another set of peers.

**Tried.** No fix yet.

**Test.** `so_do_peers_that_differ_on_whether_their_shard_has_split` in `crates/lab/tests/simulation/shards.rs`, expected to fail.

**Known issue.** In a swarm whose shards are just at the size at which they split, idle peers can keep moving.
