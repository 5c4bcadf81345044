# A new session starts from the replicas that an old one left

## The problem

Every turn of a conversation computed its whole history again. In `chats.toml` that is 25 times the work, and a follow-up's first token
took 26 s at the 99th percentile.

## How a prefix is found

| option | | |
| --- | --- | --- |
| Peers index pages by a hash of their inputs, and anyone who sends the same rows shares them. | A client must send the rows, or know their hash, to find out. Timing tells a stranger what was asked, unless the index is split by client anyway. | not built |
| The user passes a session id. | No standard client does. | not built |
| **The client remembers the tokens and the replicas of its finished sessions.** A spec names one as its parent, and a peer accepts that only from the same client. | Nothing is looked up by content, so nothing leaks and nothing can be planted. The running hash of the first new row proves the prefix at every hop. Clients do not share a system prompt's pages. | chosen |

A retained replica is just one more choice for the planner, with few rows missing. So a peer that has gone, or has evicted the pages,
costs the replay of one hop. A gateway gives each API key a scope of its own.

## What it is worth

`chats.toml` with `warmup_s=200`, `measure_s=60`, `tail_s=20` and no events, on seed 1. [gate.md](gate.md) has the whole scenario.

| | pace p50 / p99, ms | follow-up p50 / p99, s |
| --- | --- | --- |
| first version | 388 / 522 | 4.0 / 11.0 |
| with the fixes of [the control plane](control-plane.md) | 351 / 504 | 2.5 / 6.3 |
| the target | 1.35 idle chains, or 396 | 0.8 / 4 |

**The targets are missed.** A chain has ten hops, and one that must replay holds up the first token. About a quarter of retained
replicas had been evicted, because the fast peers' caches are full of live sessions and standbys. And the planner often prefers another
peer to a retained one.

That preference is a real trade-off. At a fifth of the scenario's size:

| weight of a prefill's work | hops reused | pace p50 | follow-up p50 |
| --- | --- | --- | --- |
| 1 | about half | 395 ms | 2.4 s |
| 4 | 72% | 444 ms | 1.9 s |
| 12 | 79% | 456 ms | 1.7 s |
| 40 | 83% | 464 ms | 1.4 s |

A conversation that always returns to its pages stays on whatever chain it first had. `PREFILL_WORK_WEIGHT` is 2, since pace matters most.

## Wrong guesses

- **Pricing the chance of eviction would steer conversations to emptier peers.** It changed nothing (3.1 s against 3.1), and was removed.
- **Standbys were what evicted the pages.** Without them a follow-up still took 2.7 s.
- **Saving uncovered boundaries is cheap.** For a follow-up it meant fetching the whole history at every turn, so a client does not save the
  inputs of a hop that reused more than it will generate.

## Small swarms

- Where steps come seldom, background work and prefills fill the gaps between them, so standbys cost no pace.
- `lan.toml` is not solved: its sessions still merge into one batch while other stages idle.
- A request says how long a queue it will bear. The gateway, `generate` and `chat` bear their stall timeout, so a burst is worked off.
  The library's default is 10 s, which keeps the promise of a first token or a refusal within 30 s.
