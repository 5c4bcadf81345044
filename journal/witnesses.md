# Witnesses are planned, watched and repaired as a route is

**Decision.** A verified session's witnesses are a second chain that draws on the route's pool of replicas. The same planner finds them, the same polls and blame
watch them, and the same bridges carry their rows. [receipts.md](receipts.md) has the rule by which they confirm a token. It was measured behind `--strategy witnesses=true`, and is now [the only way of verifying](one-pipeline.md).

## The problem

Two pipelines make each token wait for the slower of two chains, and gain nothing from drafts. A first form with one pipeline and witnesses was a third quicker. But it had a planner and a
time-out of its own, which knew nothing of quotes, herds or cuts. Its pauses were twice as long as two pipelines', and with long prompts it broke three times as many promises.

## The design

| | |
| --- | --- |
| **who** | Each block has a hop, a witness and a spare. A new witness lies within one hop, on another peer, and its pieces meet at the hop's tap. It costs more on a peer whose KV cache is full, which hops need |
| **a newcomer** | opens its hops and its witnesses in one round, and has no route until all are granted. Its forecast, its progress and the check for a late start cover both |
| **a lost hop** | takes its spare, and its witness only for want of any other. A third replica has to catch up either way, and a hop's replay has the client's saved inputs, quotes and notices |
| **a lost witness** | is found by receipts, which show where the step is: one trip after the last, that witness and its source are asked. It is replaced at once, and its reader reads the route meanwhile |
| **a stuck, slowed or leaving witness** | is hedged: *next* witnesses catch up beside it, and take over stretch by stretch. One that does its part costs nothing in a search, so no other is swapped for it |
| **after a migration** | the next witnesses fill in the background, cut as the new hops are. A migration pays for the cuts that it makes |
| **a history** | comes from the hop or the witness before, whichever is quicker. So a witness can be on a thin uplink, and a spare fills from the idler of the two |
| **a follow-up** | keeps the roles of the turn before |
| **on its peer** | a witness gathers steps for 27 ms, takes idle time until 80 ms, and puts off nothing that its client has asked after |

## What each step gained

All is simulated with the real transport and drafts, one run each, on seed 1, which was also tuned on. A swarm counted as full at 75% of its KV cache. Steps were measured in the groups below and not singly,
as CPU was short, and one run's 99th percentiles rest on one or two sessions.

| `agents-defaults` | broken promises | refused | pace p50, ms | pause p99, s | first token p99, s | MB a token |
| --- | --- | --- | --- | --- | --- | --- |
| two pipelines, [as recorded](defaults-gated.md) | 24 | 17% to 19% | 184 to 257 | | | |
| the first form | 76 | 3.8% | 127 | 109 | never | 5.6 |
| the route's planner and polls; admitted together | 31 | 5.5% | 120 | 22 | 101 | 5.0 |
| the first token waits for its witnesses, so their prefill has notices | 25 | 1.0% | 120 | 22 | 100 | 4.3 |
| roles kept between turns; cuts priced; spares may read a witness; next witnesses let in by their receipts | 15 | 1.8% | 112 | 19 | 73 | 4.4 |
| no blame for filling in the background; witnesses that do their part are kept; a history from the quicker source | 21 | 1.7% | 103 | 14 | 122 | 4.1 |

Keeping roles raised the share of a follow-up's hops that were hops before from 65% to 79%, and of its witnesses from 55% to 77%.

The next world is a sixth of the main job in one region, with 220 sessions: 18 rigs, 70 desktops and 29 laptops. It warms up for 50 s, is scored for 70 s, and loses its busiest peer at 105 s.

| | broken | refused | pace p50 / p99, ms | pause p99, s | first token p99, s | messages a token | cut as the hops are, at the end |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the first form | 0 | 0 | 206 / 250 | 8.1 | 23.8 | 59 | 55% |
| this design, cutting again at once | 1 | 1.8% | 232 / 317 | 3.2 | 14.8 | 64 | 70% |
| that, with a full KV cache six times as dear | 7 | 0 | 229 / 292 | 8.2 | 20.2 | 63 | 86% |
| that, with migrations four times as dear: **A** | 1 | 1.7% | 220 / 336 | 3.5 | 10.6 | 62 | 74% |
| A, never cutting again | 0 | 0 | 210 / 263 | 3.1 | 9.9 | 60 | 60% |
| A, with spares that read only hops | 0 | 0 | 240 / 454 | 4.0 | 12.5 | 64 | |
| A, with pieces that ignore the tap | 0 | 0 | 228 / 352 | 3.8 | 19.3 | 62 | |
| the same, and 20 ms more for each piece | 1 | 0.9% | 223 / 350 | 2.5 | 13.2 | 62 | |
| A, with one peer's pieces on both sides of a hop's end | 1 | 0.9% | 222 / 238 | 3.1 | 7.8 | 67 | 66% |
| **as built:** cutting again only from an uplink that has room, and migrations at their old price | 0 | 0 | 210 / 233 | 2.8 | 18.0 | 60 | 64% |

| `friends-defaults`, seeds 1 to 3 | broken | refused | pace p50, ms | pause p99, s | first token p99, s |
| --- | --- | --- | --- | --- | --- |
| two pipelines | 3, 1, 1 | 2.6%, 2.5%, 3.6% | 252, 246, 260 | 58, 49, 76 | 35, 31, 42 |
| the first form | 18, 3, 9 | 0.6%, 0, 0 | 188, 181, 186 | 64, 30, 123 | 56, 50, 74 |
| as built | 1, 0, 2 | 1.2%, 0, 0.6% | 187, 176, 191 | 44, 30, 23 | 47, 47, 42 |

Those last runs also had 32 tokens that the check of routes called stray. All came after their user had been told of unverified blocks, which that check did not yet allow for. They have not been run again since it does.

`chats-defaults`, seed 1, broke nothing and refused nobody. Its pace was 165 / 238 ms, where two pipelines have 200 to 268 / 386 to 533, with a `pause_p99` of 5.1 s and a `first_token_p99` of 6.9 s.

**Cutting again is dear where uplinks are full.** Its rows are a debt, and an indebted link asks far more for every draft. So a witness is cut again only while the hop that would fill it sends for under half
of the time. Until then a dispute takes the spares of the two or three hops in that stretch, side by side, and two peers have a longer stretch to collude in. Under this load that leaves a third of the sessions
with a witness across a hop's end, against 8% in `agents-defaults`.

One peer's pieces on both sides of a hop's end pass their rows within that peer. That was to save streams, but bytes rose by 5%, and the witnesses changed twice as often. Its good 99th percentiles may be chance.

## The main job

`lanternfish-defaults`, simulated with the real transport at 01e729c7, on seed 1. It is one run of each, and nothing was tuned on this world. With witnesses a swarm also counts as full at 75% and not at 37.5%, so this mixes two changes.

| | pace p50 / p99, ms | pause p99, s | first token p50, p99, s | refused | other broken promises | tokens a trip | kB a token | messages |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| two pipelines | 398 / 570 | 3.8 | 5.8, 16.4 | 7.6% | 2 long waits | 1.00 | 1,430 | 71 |
| witnesses | 238 / 273 | 3.7 | 4.6, 16.8 | 0.9% | none | 1.93 | 958 | 64 |

The pace and the pauses meet their targets of 255 / 300 ms and 4.5 s. First tokens and refusals miss theirs, of 12 s and 0.1%.

## Wrong guesses and faults

- **A witness that filled in the background was blamed for all that time** once a token waited for it: 26 s, where the wait was 2 s. The hedges that followed replayed from full uplinks, and made waits of up to 17 s.
- **A search that weighs every witness swaps them for their spares**, several times a second in a repair, since only the one in use has a quote.
- **A hedge that had confirmed the first token was dropped**, because nothing seemed wrong any more. The session then waited 70 s for the witness that it had been hedged against.
- **Next witnesses were let in only when a status came**, which was seldom just when they were in step. Later they had to be level with the present ones, which a longer chain never is.
  That was mended after all the runs above, so their shares of witnesses that are cut as the hops are may be too low.
- **A witness that broke its readers' hashes was never blamed.** Each reader was closed for complaining, until no holder was left.

## What is left

- **Long contexts.** In `agents-defaults` the long waits are losses whose spare has not filled: it is a chain of small peers on cable, and 45,000 rows take 10 s even on fibre. Unverified sessions have the same limit, but need fewer replicas.
- **Messages.** Of about 60 a token, about 20 are receipts. They could ride along a chain with the rows, each sealed under its replica's secret. That would save about 7 for the hops and 11 for the witnesses, by arithmetic.
  But a witness's receipt would then no longer show where a step is. It is not built: on 60 real processes without drafts, a token took 13% less CPU than with two pipelines, though 50% more on its client.
  Timers fired later there, by 41 to 147 ms at the 99th percentile against 9 to 29, which is not explained. The client does send the tokens of a trip to the first witness together, which was not measured by itself.
- **A witness's steps are not counted in its peer's load**, as a standby's are not, although they can become as urgent as a hop's.
- **Promise 22** says that no peer changes sides. Here a peer may be a witness and later a hop, which the ledger's rule allows. The manual must say so before this is the default.
