# Gossip at a tenth of the cost

**Decision.** A sync carries a Bloom filter of what the asker has, so each advert reaches each peer once. A peer publishes a change of
load only when its published advert has been wrong enough for long enough, and never faster than a token bucket allows.

`relay lab run scenarios/lanternfish.toml --out DIR --simulate`, single runs of seed 1. Traffic is sent plus received, in kB/s.

| | median peer | busiest peer | bootstrap node | `pace_p50` / `pace_p99` |
| --- | --- | --- | --- | --- |
| cursors, and every change of load published (ffe291d) | 110.5 | 163.6 | 353 | 309 / 348 |
| filters, and a change of a tenth waits 105 s (1b3198c) | 16.2 | 34.5 | 201 | 308 / 348 |
| **the same with a third of that budget, and the bucket** | 12.6 | 29.1 | 203 | 309 / 347 |
| the same under the new sessions (a few commits before 869b564) | 12.0 | 39.7 | 209 | 304 / 341 |

The figures include asking for room and the DHT, which were under 1 kB/s with the old sessions. The last row also includes the clients' probes.

## The problem

Nearly all control traffic was adverts, of about 200 bytes each. Three things multiplied them:

- A peer issued a new advert for every change of a sixteenth of its KV cache, and at least every 40 s.
- Each peer synced with three partners by a cursor for each, so it received every advert three times.
- Every 20 s it swapped a partner, and the new one sent its whole table.

## Options

| | for | against |
| --- | --- | --- |
| **a Bloom filter in each sync** | about 1 kB for 700 peers; no state, so any peer can answer any node | hides 2% of the news until the next sync |
| announce ids first, then fetch | exact | a second round trip, and state for each partner |
| load apart from the advert, unsigned | about 10 bytes for an update | anybody could say that any peer is full |
| a signed patch in place of the whole advert | about half the bytes, since the signature stays | a second format on the wire |

Only the first was built. With it, the cost is the rate of new adverts times their size, so the rest is a matter of publishing less.

- **Two copies of the advert** (`membership/member/own_advert.rs`). Clients get the current one in a peer's replies. Gossip gets the published one.
- **When to publish.** The square of the change, times the age of the published advert, must reach a budget. So a peer that fills up is heard
  of in seconds, and one that wobbles is not heard of at all. The budget grows with the square of the shard's size, which keeps the rate for
  a whole shard about constant.
- **Heartbeats are rare.** Probes find dead peers within seconds, so an advert lives 240 s, and not 120.

In the second row's steady state, 15 adverts were published a second. Of what a peer sent, syncs with peers were 3.2 kB/s, answers to
clients 5.4 (the bootstrap nodes' included), pushes 0.9, filters 0.6 and pings 0.4.

## Wrong guesses

- **That pace needs fresh loads.** It did not move between the first three rows.
- **That one budget suits every swarm.** Among six peers, an idle one no longer saw a shortage of KV cache in time, although there gossip costs
  nothing. A budget in proportion to the shard's size was still too tight.
- **That pushing to three random partners reaches everyone.** One peer in twenty is nobody's partner, and heard only at its next sync, or
  the one after. A push now also goes to the sender's successor in the ring of ids.

## What it leaves

- Membership still costs a median peer about 11 kB/s, where we had hoped for well under 10. Patches would be the next step.
- A client's first sync is a whole table of 140 kB from a bootstrap node, which is most of those nodes' traffic.
