# Peers behind routers, and private swarms

**Problem.** Most volunteers cannot be dialed. The main job as 700 processes has no CPU to spare, so whatever helps
them must cost the others next to nothing. [docs/NETWORKS.md](../docs/NETWORKS.md) says what was built.

## Choices

**libp2p's AutoNAT, relay and hole punching, but only on the connections that concern them** (`reach/gate.rs`). As they
come, each puts a handler on every connection, and the relay's keeps idle ones open. A peer that listens on loopback
does not host at all.

**AutoNAT 1, once, from a swarm of its own.** Version 2 needs `identify`, which our hello replaces, and dials any address
that it is given. A later probe could be fooled by a hole that the peer's own traffic has opened.

**One host, and a pulse on the connection to it.** A second host in the card would hide a failure, and double every
dial. Short reservations cannot serve as the pulse, since they expire by the wall clock.

**The guest dials back before anyone punches.** That needs no hole, so behind the worst router only traffic with
other guests and with clients stays on a circuit.

**The price is measured**: the round trip to the host, times the share of rows that really came through it. A flat toll
would punish guests whose holes work.

**The key goes into Noise as well.** libp2p's private network is a stream cipher with no authentication, under a
protocol whose first bytes are known. That is reasoning; we built no attack.

## Measured

Two guests and 30 sessions, each from a client behind a router, with 80 ms round trips between any two machines:
`pytest tests/test_nat.py --delay-ms 40 --sessions 30 -rA`, once. Every digest was the reference's.

| | ms a token | longest pause |
| --- | --- | --- |
| holes punched, and then every host cut off | 97 | 0.2 s |
| one peer at a forwarded port, one guest that dials back | 97 | 0.2 s |
| no holes: one host falls silent, and the next crashes | 179 | 3.3 to 4.2 s |

With a pulse of 1 s instead of 0.5, and before later work on recovery, six sessions paused for up to 9.0 s.

What it costs reachable peers: `scenarios/smoke.toml` as processes, without its faults and with its 24 peers pinned to
four spans in each region. Three builds ran side by side on a busy machine; these are means of seeds 1 to 5.

| | CPU a token | `pace_p50` | `pace_p99` | dials | memory |
| --- | --- | --- | --- | --- | --- |
| before | 1.712 ms | 62.4 | 68.7 | 909 | 183 MB |
| after, as the lab runs on loopback | 1.726 ms | 62.6 | 69.2 | 894 | 189 MB |
| after, with every peer made to offer hosting | 1.745 ms | 61.9 | 69.9 | 897 | 194 MB |

One build's CPU varies by 10% between runs. The probe is in none of these: it is two connections at a peer's start.
The plain `smoke.toml` could not tell: its `pace_p50` came to 74, 82 and 74, and the time that differed was distance,
which follows from where peers happen to settle. The full main job was not run for this.

## What went wrong

- **A crowd lost some of its circuits, twice over.** Of 12 clients that started together, up to three waited 5 s more, and
  once one was refused. libp2p's host drops an eleventh request to one guest in silence, so we queue them (`reach/queue.rs`).
  Then 5 of 30 still hung: the guest passes on one circuit for each poll, and does not ask to be polled again. Tests
  without delay had passed.
- **Unused handlers are not free.** They made each connection's 2,424 bytes, of which 1,864 were theirs, and the small run
  18 MB larger. On the heap that fell to 7 MB; the binary itself grew by 3.
- libp2p's TCP reads an address from its end, and AutoNAT checks it from its start. The transport now refuses one that
  names two sockets.
- On a point-to-point link libp2p reports the far end's address as its own. A founder there needs `--announce`.

## Dependencies

`deny.toml` allows only permissive licences and one registry, and names the twelve older versions that our dependencies
still ask for; any other duplicate fails `scripts/test`. Advisories are not checked, since that needs a database from
the network.
