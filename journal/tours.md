# Showing all of a sharded swarm

**Problem.** A client knows one shard, so `relay status`, the dashboard and `/metrics` would have shown 875 of 7,000 peers as the whole.

**Decision.** After its own shard, a client that is asked for the whole swarm makes a *tour*: it asks one peer of each other shard for its table, eight at a time, with the sync that peers already use.
Each answer names peers in up to 16 further shards. What it finds stays out of the table that sessions are routed by. The wire did not change.

| option | against it |
| --- | --- |
| one shard's figures, times the number of shards | an estimate, which hides a hole in another shard, and in which a volunteer cannot find its own peer |
| shards gossip their totals | every peer pays, whether or not anybody looks, and no total is signed |
| read every key of the DHT | twelve walks for each shard, and it lists the dead for two minutes. It is the fallback, and the only way without gossip |
| **a tour** | 190 bytes a peer: 1.3 MB at 7,000, and 19 MB at 100,000. So a gateway repeats it only after 5 ms a peer |

Only the last was built. By arithmetic, the rest of both commands would not have scaled either:

- `status` dialed every peer for its name, 32 at a time: 90 s for 7,000 at 0.4 s each. Its table now has the 100 busiest.
- The dashboard fetched about 350 bytes a peer twice a second, and drew a row and a bar for each. The gateway now sends 1,024 peers and the others' sums for each block, and does the searching.

## Wrong guesses

Both were found by the test with 160 peers in about eight shards.

- **That all shards are equally deep.** Near a split they are not, and a peer writes under the keys of its own depth. Without gossip a quarter of the peers were missed. The fallback now reads a shard's halves and its parent too.
- **That a client always reads its own shard.** Just after a third of the peers had died, a tour missed a fifth of the living. A client's own shard now counts as read only if one of its members has answered. The two changes were not tried apart.

## What is left

One peer speaks for its shard, so a liar can hide or invent peers there in one listing. A shard that is read from the DHT shows those that died in the last two minutes.
On real sockets a tour has met 40 peers in shards of 16, and no more.
