# The slowest sessions can always buy drafts

**Decision.** A link whose copies lag asks a high price for a draft, where it sold none. No other link asks more than ten idle passes of a step through its peer. Sessions bid by the 48th
power of their slowness, where it was the 16th. A peer whose waiting steps would take over 100 ms takes drafts one a batch.

## The problem

With drafts, the main job's slowest 1% had ordinary chains, and 1.4 to 1.7 tokens a trip where the others had 2.4. A hop whose copies lagged refused everybody, whatever they bid, and the
planner could not see it. A few hot uplinks set the rest of the price, so even a slow session sent only its surer drafts.

## Options

The first five rows are of prototypes on 079be303, simulated with the real transport, one run each.

| option | result |
| --- | --- |
| 1,100 ms for lagging copies, a cap of 100 ms for other links, and steeper bids | `pace_p99` 245 for 295, but a wait of 11.4 s in 20 seeds of `real-links`, whose hops have a quarter of the model each |
| one draft a batch on a slowed peer | no gain in pace beyond the noise. With three other changes, sessions whose longest wait was a slow peer's doing fell from 123 to 15 |
| cheaper drafts for all: a cap of 40 or 10 ms | 248 and 254 in a third of the job, with 1 and 6 broken promises |
| a second guess, on a borrowed KV cache | exact, and no gain: trips grew as much as their tokens |
| routes that follow the bid, and lighter prompts | about 7 ms, for up to 2.4 s of `first_token_p99` |
| both prices as multiples of the sessions' own trips | not built: clients name those, so one of them could lower the price for all |
| **both as multiples of a step's idle pass through the peer: its blocks, and its row on the link** | chosen. That gives the first row's prices in the main job, and five times those in `real-links` |

## In turn with the build before it

Both are 0aefd0c2 with the gauge's fix, simulated with the real transport and replayed drafts, on the fresh seeds 9801 to 9803. The prices, the bids and the rule of one draft were measured only together.

| | before | after |
| --- | --- | --- |
| `lanternfish-drafts`, `tail_s=40`: `pace_p99`, ms | 265, 253, 282 | **237, 232, 233** |
| `pace_p50` | 195, 190, 199 | 193, 184, 197 |
| `pause_p99`, s | 2.5, 2.9, 2.7 | 3.3, 3.4, 2.4 |
| `first_token_p99`, s | 6.9, 5.3, 6.0 | 7.6, 5.4, 5.9 |
| broken or refused | none | none |
| `real-links` with drafts, 120 seeds: mean `pace_p99`; broken; near misses | 461; 0; 40 | **348**; 0; 48 |
| `agents` with drafts, unverified: `pace_p99`; broken | 210, 480, 273; 1, 3, 0 | 208, 290, 261; 0, 3, 0 |
| a quarter of `chats` in one region, unverified: `pace_p99`; broken | 822, 550, 633; 1, 1, 1 | 642, 641, 708; 1, 2, 1 |
| `lanternfish-defaults`: `pace_p99`; broken | 554, 531, 537; 1, 2, 1 | 563, 525, 522; 1, 1, 2 |
| `agents-defaults`: broken | 20, 20, 13 | 22, 24, 15 |
| that quarter of `chats`, verified, which refuses 91%: broken | 2, 1, 3 | 3, 2, 9 |
| such a quarter of `herd`, which refuses 96%, one seed: broken | 5 | 52 |

The four verified worlds count as full, so both builds sell no drafts there once they have filled: each had 1.00 tokens a trip. The builds can differ only by what the first seconds leave behind.
Yet all seven runs of the last three rows broke more.
So they were run on further seeds, with 0367da8e as the build before.

| broken | before | after |
| --- | --- | --- |
| [`herd-defaults`](defaults-gated.md), seeds 1 to 3 | 84, 51, 1 | 22, 72, 1 |
| `agents-defaults`, seeds 1 to 3 | 17, 12, 23 | 24, 16, 24 |
| the same, the twelve of seeds 11 to 23 that ended first: the mean | 16.3 | 16.9, with six higher and six lower |

The twelve show no rise. Over all eighteen seeds of `agents-defaults` the mean is 16.7 before and 18.2 after, so a small one is not ruled out.

## What stands in the way

The slowest 1% now have 2.3 tokens a trip, like the others. What is left is distance: 336 ms of their trips, against 225, which includes the drafter's way to the client and back.
Pauses did not get shorter, and may be half a second longer. [Where the time goes](where-time-goes.md) has the rest.
