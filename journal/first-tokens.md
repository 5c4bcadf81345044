# A slow first token stands in a fast peer's queue

**Decision.** A newcomer keeps its witnesses unless their queues would delay its token, and asks more peers in a larger swarm before it gives up.
A bound on how far a prompt is passed gains more, but [is not in use](#why-prompts-may-still-starve).
**The main job still misses both of its targets**, of 12 s and 0.1% refused. On seed 1 it refuses 0.17%, where it refused 0.9%, and its first tokens take 20.0 s at the 99th percentile, where they took 16.8.
Its pace went from 238 / 273 ms to 242 / 288, its `pause_p99` from 3.7 s to 5.0, and it has one long wait. That is one run of each, with [the witnesses' mends](witnesses-compared.md) in between too.

## The problem

With [witnesses](witnesses.md) the main job's first tokens took 4.6 s at the median and 16.8 s at the 99th percentile. It refused 17 of 1,794 sessions, with 52% of its KV cache promised. The first was told that blocks 0..34 were full.

## Where the time goes

All is simulated with the real transport, witnesses and drafts, on seed 1, with one run each. A 99th percentile rests on two or three sessions. *Third* is the main job's us-west and Asia alone, with 245 peers and 700 sessions.
These are its 350 sessions that began after 60 s, when the first 700 had all begun, with [the search's discount](finding-a-route.md) in place.

| | 50%, s | 90% | 99% |
| --- | --- | --- | --- |
| until all hops and witnesses are granted | 0.9 | 2.1 | 3.7 |
| the route's prefill | 1.7 | 4.8 | 11.5 |
| its forecast, on idle peers | 0.5 | 1.3 | 2.1 |
| the wait for the witnesses after that | 0.2 | 1.0 | 2.4 |
| **the first token** | 3.2 | 6.6 | 14.2 |

- **Longer prompts starve on the rigs.** There even 1,024 rows take under a second, so all prompts counted as short, and went by fair queueing. Virtual time was divided among all jobs, most of which had no rows yet, so the shortest
  always went first. One of 256 rows, or 0.1 s of work, stood behind 4 s of others for 10 s, until it counted as a repair. Those that passed it were quoted no queue, and so kept coming.
- **Witnesses were swapped for any quote over 0.3 s**, although they work beside hops with longer queues. Once the prefill had begun none counted as doing its part, so any could be hedged, which computed the prompt again.
- **The rigs are full long before the swarm is**, and adverts are too old to show just when one has room. Newcomers were refused by 6, 17 and 42 peers at those percentiles, nearly a third of them only for the moment. A session gave up at 48 refusals as full,
  for hops and witnesses together. Nobody reached that in the third. The main job has three times as many rigs, so that is probably why it refused, which was not traced there.

## What each change gained

*Ramp* and *rush* are a sixth of the main job in one region. 280 sessions begin there in 36 s, and 330 in 28 s, which is four and six times the main job's steady rate for each peer.

| first token at 50%, 90%, 99%, s | ramp | rush | third, begun from 55 to 88 s |
| --- | --- | --- | --- |
| as it was | 1.4, 2.8, 7.5 | | |
| the search's discount | 1.4, 3.1, 7.2 | | 2.6, 5.4, 13.1 |
| **that, and witnesses are kept** | 1.3, 2.7, 5.5 | 2.5, 8.8, 14.9 | |
| the discount, and no prompt starves | 1.8, 3.0, 4.7 | | |
| all three | 1.8, 2.9, 5.1 | 4.6, 8.4, 11.8 | 2.8, 6.1, 8.8 |

With the bound the median pays for the tail, and in a rush it nearly doubles. Keeping witnesses cut their plans from 6 to 2 a session at the 90th percentile. The rush also had the first change that is listed below, and the third the first two.
A verified session now gives up after as many refusals as a block has holders, for each of its two chains, and 48 at least. That is 114 in the main job, and changes none of these worlds.

`agents-defaults` is not mended. On seed 1 the code as it is breaks 14 promises, where it broke 16. But it refuses 4.2% and not 0.8%, and its first tokens take 118 s at the 99th percentile and not 73. With the discount alone that was 10, 3.2% and 77 s.

## Why prompts may still starve

The bound counts all prefills of up to 10 s as one sharer of virtual time, in two lines of `scheduler.rs`. It is at 572f8b9e. In [the small crowd](finding-a-route.md#in-a-crowd-and-in-a-herd) its first tokens took 11.8, 13.0 and 16.8 s at the
99th percentile, against 16.1, 17.3 and 18.1. But their medians rose from about 2 s to 3.5, and it broke 2, 0 and 0 promises where the discount alone broke none. And with it
`a_cut_between_distant_peers_is_bridged_in_time_for_long_sessions_too` fails: a session is told `capacity` 3 s after the cut. That was not traced. It is the first thing to take up again.

## Tried, and not kept

| | |
| --- | --- |
| A newcomer names the tokens that its drafts should bring. It passes for half as fast as others, so a peer forecasts more growth for those than its advert does | No fewer refusals by peers: 4 at the median in the third, against 1 |
| It gives up early only if some block has no holder with room | `agents-defaults` broke 23 and 11 promises on seeds 1 and 2, with 8 and 9 late first tokens. Its refusals had spared sessions a replay of 100 s behind cable |
| A prompt whose promise has lapsed is still quoted its queue | 4.3, 8.4 and 11.6 s in the rush, which is no gain |
| A follow-up whose KV cache is in place may pass the limits for scraps and for a second chain | 16 broken promises in `agents-defaults` against 23, and no refusal. That is one seed of a world whose runs differ by as much |
| It may fill the whole KV cache, and bears any queue | 12 against 13 |
| No newcomer displaces an awaited turn, and a follow-up bears any queue | 19 against 13, and 6.7% refused |

Those runs also kept a long prompt's witnesses, and most let a long prompt's turn come sooner. Both may have done harm there, so the witnesses of a prompt of over 10 s are weighed as before.

## What is left

- **Honest prompts lapse.** A hop that has had no rows for about 6 s takes its promise for false, and loses its place in the queue. After two such clients a peer believes nobody for 15 s, so it reserves nothing and quotes no queue.
  The hop before knows that the rows are coming, and nobody asks it.
- **In `agents-defaults` a late first token is mostly a witness's replay.** The hops are through in a few seconds, while 50,000 rows cross a cable uplink for 100 s. The peers with fibre are really full: nearly half of a sample of 31 refused follow-ups would have filled over 96% of a cache.
- **"Full" is still a mark**, since [the estimate](when-a-swarm-is-full.md) broke promises in a crowd. No peer in these worlds refused because of the mark: the reserve was 7% to 11%, which is the largest holder's share.
- [A `busy` after a repair](faulty-peers-tested.md) has not been reproduced.
