# Gossip first, the DHT second

> **Partly superseded** by [control-plane.md](control-plane.md): a swarm now works from the DHT alone, and gossip only makes it fresher.
> Commit 30e4102 holds the code that is described and measured here.

**Problem.** The DHT shows a write 30 s late, and a dead peer's entry for two minutes. At ten exits a minute, 3% of
the entries are dead, so about one new chain in three would hold one. Load that is 30 s old is of no use, and a hole
has to be seen, filled and told of within seconds.

## Options

| | a client's first view | its age |
| --- | --- | --- |
| read twelve shelves of the DHT | tens of dials, and 700 signatures to check | 30 s to 2 min |
| ask any peer for its view | one dial and one round trip | a few seconds |

Peers need a view anyway, to place themselves. So they keep it fresh among themselves (`peer/gossip.rs`), and clients
ask a peer. This was chosen by the arithmetic; a client that reads only the DHT was not run at full size.

The DHT is still written and read. A client reads it when two peers in a row do not answer, when a block seems to have no
holder, and for `relay status`. Peers read a shelf now and then, which joins up halves that have lost each other.

Gossip is about 7,000 of the main job's 135,000 messages a second.

## What it leaves

- **Cards in gossip are not signed**, only those in the DHT. A hostile peer can slander another, or invent some.
- **A view was the whole swarm**, which would not do at ten times the size. It is now [one cell](cells.md).

## Wrong guesses

- That silence is settled once found. A card issued just before its peer died kept arriving by gossip and cleared the
  mark, so holes were told late. A session now trusts its own finding for three seconds.
- That a client may say `no_holder` as soon as its view has none. The holder may have joined a second ago. It now
  says `repairing` for 3.5 s while it asks around, and once it has said `no_holder` it keeps to that until a holder
  answers. On 1,000 fuzzed seeds held to all six promises, failures fell from 157 to under 10. Two of those involve a
  holder slowed 100 times. These rules have since given way to [one](reasons.md).
