# A swarm works from the DHT alone

**Decision.** With `--no-gossip` (in the lab, `--strategy gossip=false`) peers and clients read the DHT, and no node passes a table on.
A peer whose syncs go unanswered for 10 s does the same, so the two kinds can share a swarm. One direct question remains: a client that
finds no holder of some blocks asks the holders on either side of them.

`relay lab run scenarios/lanternfish.toml --out DIR --simulate --strategy gossip=false`, single runs of seed 1. That DHT lags by 30 s.

| | promises broken | `pace_p50` / `pace_p99` | busiest peer, kB/s |
| --- | --- | --- | --- |
| with gossip, old sessions (1b3198c) | 0 | 308 / 348 | 34 |
| without, old sessions (1b3198c) | 0 | 402 / 543 | 1,102 |
| without, new sessions, half as many reads, `--set tail_s=30` | 1, a wait of 11.0 s | 487 / 674 | 326 |
| **the same, with the wait for landmarks below, and the whole tail** | 0 | 323 / 391 | 560 |

The last two rows were measured on two different drafts of the new sessions.

## What gossip did, and what stands in for it

| | with gossip | without |
| --- | --- | --- |
| a table | one sync with a near peer | all DHT keys of the shard, every 80 ms for each peer, between 2 and 60 s |
| the shard's depth | in every sync reply | in a bootstrap node's pong |
| a failure | known to all in seconds | each client finds out by itself; the advert goes after three or four minutes |
| a new holder | pushed to all | it tells eight neighbours in person, and stalled clients ask those |
| rivals for a span | 1.5 s of waiting | a peer that moves waits twice as long as its intent took to show in the DHT |
| joining a starting swarm | intents spread the peers out | each supposes that a random number of others have picked first |

## Why the one question stays

A session must resume within 10 s of a new holder's arrival, and no reading of a DHT that lags by 30 s can do that. With
`relay lab fuzz --strategy gossip=false`, 12 of 150 seeds waited too long without the question, and none of 300 with it.

## Wrong guesses

- **That coordinates sort themselves out.** Peers that start together see only the bootstrap nodes, and took their coordinates from those.
  Two minutes later they were off by 44 ms within a region, so chains crossed oceans. A peer now waits until the DHT shows its own advert, and
  then pings more peers than it would with gossip. That leaves 4 ms (`a_swarm_that_starts_from_a_lagging_dht…`).

## What it leaves

- Peers that start together choose their blocks blind. Every block is usually held, but regions lack whole chains of fast peers. Among 60
  such peers, one seed in five had a hole for 106 s.
- The 96 replicas of the DHT's keys carry all the reading.
