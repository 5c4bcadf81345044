# One mechanism for steps, prompts, replays, standbys and moves

> **Superseded** by [control-plane.md](control-plane.md), which rebuilt the control plane. File names and `--strategy` keys below are the old ones.
> Commit 30e4102 holds the code that is described and measured here.

**Problem.** A client has to start chains, repair them in mid-replay, race suspects, fill standbys and move, over
connections that lose messages. Petals has a separate path for each, and its recovery is the broken one.

## Options

- **A message for each act** (open, step, replay, cut back, switch), each with its acknowledgement and retry. Not
  built: every pair of acts needs a rule for when they overlap.
- **Tapes and orders.** Chosen. By invariant 1 the rows at a boundary are a function of the tokens, so it does not
  matter who sends them or how often. A hop is then a cursor into a tape, and an order says all that the client
  wants of it, not what has changed. A replay is a hop that is far behind, a race is two hops feeding one, and a lost
  message is mended by saying the same again.

The plain design (`baseline`) is this with the client as every hop's source. The ring changed who feeds whom, and
no rule of correctness. No fuzzed seed of either has given a wrong token.

## How this differs from the starting design

- **An epoch belongs to a hop, not a route**, and only a [verified session](liars.md) cuts caches back. A last hop
  that samples wrongly has the whole chain dropped and replayed. That costs seconds, and only liars cause it.
- **Rows beyond a gap are parked**, not refused, since a striped replay arrives from two ends. They are computed only
  once the gap is filled and their hash fits.
- **A peer keeps all its outputs**, not only those that the client lacks. So there are no acknowledgements, and any
  hop can feed a replacement from any position.
- **The running hash is xxh3, 64 bits.** It catches faults, not forgers. Verified sessions compare the bits themselves.

## What the fuzzer found

All were sessions that never finished.

- An offer named only a peer's longest free run. A search for two halves forgot one while asking for the other.
- A new source started from where the chain had got to, but the hop had been lagging behind a racer. Nobody sent the
  rows between, and nobody thought them lost.
- A client whose own uplink was full took its peers for silent, replaced them, and so filled its uplink. An answer is
  now owed only from when the question leaves.
