# A new session starts from the replicas that an old one left

**Decision.** A client remembers the replicas of its finished sessions, and names them as parents. A peer that sees its sessions
continued keeps their KV cache before its standbys. About half of all follow-ups then replay nothing. **The targets are still missed.**

| `chats.toml`, simulated | broken promises | pace p50 / p99, ms | `pause_p99`, s | follow-up p50 / p99, s |
| --- | --- | --- | --- | --- |
| no reuse (a3db64e; medians of five seeds) | 23 in all | 443 / 636 | 7.3 | 11.5 / about 26 |
| retained replicas are evicted first (9155d13; two seeds) | 15 in all | 425 / 701 | 6.8 | 3.9 / about 12 |
| **they are awaited** (8112bb2; seed 11, shortened) | 0 | 327 / 554 | 6.9 | 2.0 / 8.9 |
| of those, the 48% that replayed nothing | | | | 0.77 / 4.5 |
| the target | 0 | p99 396 | 2.5 | 0.8 / 4 |

The third row is one run, with `--set seed=11 --set measure_s=120 --set tail_s=40 --set events.0.at_s=380`. Histories are about 10%
shorter in it than in the whole scenario. At a third of the counts, with one peer to vanish, seven runs of drafts broke 0 to 11 promises each.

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

## Why it did not pay under load

A chain has ten hops, and one that must replay holds up the first token. At a third of the scenario's counts, only 4% of follow-ups
reused all their hops.

| cause | change |
| --- | --- |
| Retained replicas were evicted before standbys, and fast peers were always full. | A peer counts how many sessions are continued, and how soon. If a fifth are, it awaits each for that long (`server/retention.rs`). In the main job none is. |
| Newcomers took the room of conversations that were thinking. | They are sent away once. One that comes back, or has no other holder to go to, gets in, so kept pages never cause a refusal. |
| A follow-up was refused by the very peer that had its pages, for the sake of the reserve. | It may use the reserve. |
| A new conversation with the same system prompt used up another's replica, whenever the cache had no free page. | The copy evicts retained replicas instead. |
| A refused turn lost all earlier turns, so it came back as more work. | It keeps them. |
| A client saved no inputs for a follow-up, since it would have fetched the history at every turn. | Saved inputs carry over, up to 512 MiB. |
| Clients asked full peers for standbys: 600 refusals a second. | A load says how much of the cache is claimed. That cut them to under a third. |

Now 95% of the parents that are asked for are found. Nearly all the others were on rigs. All conversations of the scenario start young
and grow to twice or thrice their length, so a rig that was full at first must shed over half of them. It sheds the shortest, as the
other rigs of the chain do. Other follow-ups have lost a peer, or leave a hop for a faster one.

Pauses stay long because there is KV cache for the standbys of only about half the hops. A lost rig then has 75 sessions of 1,500
positions to replay.

## Beside llama-server

`scripts/measure-follow-up.py`: SmolLM2-135M on two peers behind a gateway, and 15 turns of 25 new tokens after 7,000. Both ran in turn
on one core of a machine that was overloaded by other work, so only the ratio means much. More cores were not measured on a quiet machine.

| | first turn, s | follow-up, s: median (range) |
| --- | --- | --- |
| relay | 35.6 | 0.25 (0.24 to 0.36) |
| llama-server | 93.9 | 1.36 (1.33 to 1.40) |

After one peer was killed and replaced between two turns, the next took 19.9 s, and had the reference's digest.

Later, two release builds ran that in turn on eight of 32 virtual cores of an AMD EPYC with AVX2, each beside a `llama-server` that was built for the CPU. These are all the runs, and every digest was the reference's.

| s | first turn | median follow-up | the turn after a kill |
| --- | --- | --- | --- |
| 950f130b | 8.3, 8.0, 9.8 | 0.082, 0.080, 0.086 | 6.9, 6.3, 7.4 |
| `llama-server`, beside it | 16.9, 15.6, 20.2 | 0.305, 0.296, 0.362 | |
| 2ab4da6b | 9.1, 9.7, 7.6 | 0.073, 0.085, 0.074 | 5.6, 6.7, 5.9 |
| `llama-server`, beside it | 18.5, 20.1, 16.4 | 0.288, 0.363, 0.309 | |

## Wrong guesses

- **That the planner's preference for other peers was the trade-off to tune.** Raising `PREFILL_WORK_WEIGHT` from 1 to 40 took
  follow-ups from 2.4 to 1.4 s and pace from 395 to 464 ms, at a fifth of the size. But most hops were left because their peer had refused or evicted.
- **That pricing the chance of eviction would steer conversations to emptier peers.** It changed nothing (3.1 s against 3.1), and was removed.
- **That saved inputs could take the place of standbys.** Without standbys, a third of the scenario sent 40% less, and broke 30 promises against 11.

## Bursts

A request says how long a queue it will bear. The gateway, `generate` and `chat` bear their stall timeout, so a burst is worked off.
The library's default is 10 s, which keeps the promise of a first token or a refusal within 30 s.
