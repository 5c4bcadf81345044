# Peers that compute wrongly

**Problem.** A wrong bit in one peer's output changes every later token, and nothing showed it unless that hop was
replayed. `liars.toml` has the busiest peer lie from 120 s, and ten more at once from 180 s. A lie does not restart the
10 s clock. [docs/VERIFIED.md](../docs/VERIFIED.md) says what was built.

## What to compare

- **A twin for each hop, and their hashes.** Not built. Every hop would have to report to the client at every step, which
  the ring exists to avoid. And the running hash is xxh3: a liar can report its rival's hash, or make wrong rows that
  collide. A real hash cures only the second.
- **Two chains that differ in each block.** Not enough. A peer that is early in one chain and last in the other can
  corrupt the first, and, since the weights are public, send what comes of that as its own output.
- **Two chains with no peer in common, ever, and their last rows byte for byte.** Chosen. One liar leaves one chain
  untouched, so nothing that it forges matters. The client gets those rows anyway, so no message and no hash is added,
  and each chain is an ordinary session that repairs and moves by itself. The price is that a chain can take all the
  holders of a block from the other, so where they are few they are dealt out (`panel/deal.rs`).
