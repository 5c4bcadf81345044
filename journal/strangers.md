# Hostile peers and clients

> **Partly superseded** by [control-plane.md](control-plane.md): knocks, rent and the stopwatch are gone; [this table](../crates/protocol/tests/strangers/README.md) has today's defences.
> Commit 30e4102 holds the code that is described and measured here.

**Problem.** Whoever knew a hop's name could write to it, an order could aim rows anywhere, gossip was unsigned, and
every claim of a client was believed. [SECURITY.md](../SECURITY.md) has what is defended now, and what is not.

## Choices

- **Knock before feeding.** Naming a hop's feeders in its own order would race with their first rows. A pass made for
  the feeder's key does not, and the answer to the knock is also the receiver's consent.
- **Rent, rather than a quota.** One hop can be half a cache, so a few dozen hoarders with one each look as modest as
  anybody. What sets them apart is that they compute nothing. An unpaid hop becomes a standby, which needed no new way
  to evict. A share by size applies only to new sessions: evicting old ones for it would break a promise.
- **Sign every card and check few.** A client reads some 700 cards before its first session, and checks about 11.
- **Rumours of silence cannot be signed for**, and checking each at first hand would cost a dial from every peer. So
  their subject switches them off, at the price of a slower notice of its death.
- **Time hops by their copies.** The times that travel with a row are the peers' own word. Arrivals are not.

## Under attack

`relay lab run scenarios/hostile.toml --simulate --set tail_s=30 --set seed=N --out DIR`: 280 peers and 800 sessions,
and 84 of 1,564 nodes hostile. Each cell has seeds 1, 2 and 3.

| | promises broken | `pace_p99` | `pause_p99` | `first_token_p99` |
| --- | --- | --- | --- | --- |
| no attackers | 0, 0, 0 | 362, 366, 370 | 2802, 3298, 2322 | 4908, 5256, 4944 |
| attackers | 0, 0, 0 | 373, 376, 387 | 2520, 3277, 3382 | 8965, 6814, 8514 |

The test's smaller world (47 peers, 24 attackers) kept every promise on 12 seeds of 12, and in one run as processes.
With the defences taken out it refused 83% of its sessions. Each defence was also taken out alone, and a test failed.
These attackers do not adapt. The simulator has no queue for a reader that stops, so only processes show that part.

## Cost

The same world without attackers, simulated, as means of four seeds. "Without" is the same build with each defence
switched off by a patch.

| | `pace_p50` | `pace_p99` | `pause_p99` | `first_token_p50` |
| --- | --- | --- | --- | --- |
| without | 322.5 | 360.9 | 2424 | 1912 |
| with all but rent, shares and rationing | 323.5 | 368.0 | 2536 | 1885 |
| with all | 324.2 | 371.0 | 2475 | 1904 |

That is 0.5% at the median and 2.8% at p99, against a limit of 3%. One seed's p99 moves by up to 2.5% with any small
change, so four do not settle the second figure, and no single defence was found to cause it.
As processes (47 peers, three pairs) a token took 1.19 ms of CPU both with and without; that
"without" still carried the signatures' 64 bytes.

**The main job** (`lanternfish.toml --simulate --set tail_s=30`), as means of seeds 1 to 6. "Without" has no knocks, rent,
shares, rationing, stopwatch or checks of cards, and is not charged for the signatures' bytes.

| | `pace_p50` | `pace_p99` | by seed | `pause_p99` | `first_token_p50` |
| --- | --- | --- | --- | --- | --- |
| without | 311.0 | 358.7 | 375, 351, 347, 368, 368, 344 | 2362 | 2065 |
| with | 309.8 | 363.4 | 370, 372, 356, 361, 379, 343 | 2255 | 2108 |

That is -0.4% at the median and +1.3% at p99. Single seeds give -2.1% to +6.1% at p99, and the mean's standard
error is 1.3 points, so 3% there is not ruled out. The simulator charges no CPU for the defences.

## Wrong guesses

- **Grace for each client.** 26 hoarders used theirs in turn, and 41% of sessions were refused. Now two defaults end
  grace for everybody for 30 s.
- **An unpaid hop stays what it is.** A staged standby computes nothing, so it could never pay, and its repair hung.
- **A few seconds of hoarding are harmless.** Newcomers gave up within them, until cards said that room may free up.
- **Sixteen passes of its rows before a hop is closed.** Prompts waited 24 s behind clients that asked again and again.
- **Twice its price marks a liar.** Honest busy peers were marked 19 to 220 times a run. It now takes three times.
- **Three copies of its rows do no harm.** Seed 1 later refused an honest session at the 28 s limit for a first token. Its
  first hop had computed the prompt in 2 s, and could not send it for 20. Over a dozen deaf clients took turns at that uplink, each
  within its allowance, and with a more urgent and shorter stream. Now rows that a client asks for again go behind prompts and
  replays. That session's first token came after 12.4 s, which was the longest of the run. The scenario as shipped then kept
  every promise on seeds 1 to 3, with `pace_p99` 390, 371 and 389, and `first_token_p99` 8.7, 7.8 and 8.4 s.

## Not done

One node can still gossip peers that do not exist. A quota for each sender would not bound that: it can push to every peer,
and honest ones pass on what they take. A card would need the word of others that they have reached its address.
