# The control plane is a set of replicas that a client reconciles

The first control plane had one rule for each failure that its benchmark had shown. It was replaced as a whole.
[ARCHITECTURE.md](../ARCHITECTURE.md) describes the result, and 30e4102 holds the old code. This entry has the reasons, the
figures, and the wrong turns. [gate.md](gate.md) has every scenario before and after.

Unless a row says otherwise, a figure here is one simulation of `lanternfish.toml` on seed 1 with a tail of 40 to 60 s, made while
the code was changing. Any change reshuffles which sessions meet which faults, so `pace_p99` moves by 10 ms and `pause_p99` by
2 s for no reason. Only large differences were acted on. None of the rejected variants has a commit of its own: each is a change of
one constant or of a few lines, which is named.

## The problem

- Mending, racing, rescuing, moving, going home and standing by were separate procedures, and each knew about the others.
- Time-outs were constants that fitted steps of a millisecond. `friends.toml` broke 59 promises a run, and `chats.toml` 5.
- The simulator's links were too kind. With `real_transport`, the main job broke 53 promises a run: steps waited behind bulk, late
  steps were taken for failures, and the repairs brought more bulk.
- The fuzzer, once it drew worlds of every speed, failed 659 seeds of 20,000.

## The design

| question | options | chosen, and why |
| --- | --- | --- |
| What does a client tell a peer? | commands (open, replay, switch, stand by); **the whole state that it wants** | A spec can be lost, repeated or late without harm, so renewing, polling and repairing are one message. |
| Who moves rows? | the sender pushes, and is told of each change; **the reader subscribes** | Only the reader knows what it lacks and what its downlink can take. A capability token replaces three messages of introduction. |
| How is a KV cache known to match? | epochs and acknowledgements; **a running hash of each boundary's rows** | A replica can be fed by anyone, in any order of failures, and a mismatch shows at the first row. It also makes [reuse](prefix-reuse.md) safe. |
| When does a chain change? | a rule for each cause; **one search with one objective** | Time per token, plus time to catch up over the tokens that pay it off. A start, a failover, a hedge and a migration differ in one weight. |
| Who feeds a standby? | the client; **the hop upstream** | The rows stay in the ring's region. The client saves only the boundaries that no standby covers. |
| What does admission promise? | `max_tokens` in full; **a forecast** | A chat with no limit can start. A limit that is sure to be reached still counts in full. |

### Where it departs from the plan

- **It landed in one step**, and not component by component behind the gate. The old components shared too much state to be replaced singly.
- **It is not smaller.** See the table below.
- **The KV store accounts positions, and leaves the pages to the model.** Retained replicas are found by name, and not by content.
- **A client does not save every hop's inputs.** Where a standby covers a hop, the hop upstream keeps them, and with every peer gone the
  tokens are enough.

| `crates/protocol/src` | 30e4102 | now | hoped for |
| --- | --- | --- | --- |
| lines, unit tests included | 12,771 | about 17,700 | 8,000 |
| named constants | 355 | about 300 | |
| absolute durations | 175, in many files | 80 in `limits.rs`, and at least six beside the code that uses them | a few dozen |

Mechanisms were not counted again, and **they have not been switched off one by one**. So some constants have no test that fails without them.

## The weights

| change | pace p50 / p99, ms | `pause_p99`, s | KB a token | |
| --- | --- | --- | --- | --- |
| no migration | 306 / 494 | 3.9 | 589 | sessions stay on peers that have slowed down |
| `BACKGROUND_WEIGHT` 2.5 | 330 / 364 | | | at 2, a token costs 1,578 KB |
| 5 | 312 / 345 | 4.2 | 732 | |
| **10** | 304 / 339 | 4.8 | 621 | chosen |
| 20 | 306 / 350 | 4.7 | 623 | one broken promise |
| standbys are taken until the KV cache is full | 308 / 352 | 4.4 | 579 | |
| until 70% (seeds 1, 2, 3) | 301 / 342, 301 / 353, 303 / 338 | 2.0, 1.9, 4.1 | 596 | **75% is used** |
| until 45% (seeds 2, 3) | 299 / 397, 302 / 359 | 3.8, 3.9 | 760 | standbys are far away, or missing |
| until 30% (seed 3) | 303 / 423 | 6.0 | 984 | |

## What failed, and the wrong guesses

| guess | what happened | what was wrong |
| --- | --- | --- |
| More migration brings every session nearer the best chain. | Everyone got slower. | A replay delays others, and all clients see the same stale loads. The objective now charges for that. |
| A price for scarce KV cache spreads the load. | Sessions went to slower rings in Asia. | Distance costs more than crowding. Removed. |
| The planner will settle. | It changed its mind for ever. | A peer that has quoted its queue always looks worse than one that has not been asked. The gain needed doubles with each change. |
| That damping may apply to all changes. | After a region's cut, sessions did not return to their old replicas for 12 to 23 s. | Only untried peers are overrated. |
| A standby that has its inputs is warm. | When a rig died, dozens of its sessions waited 4 to 6 s on one desktop. | That desktop's KV cache was full, so it had stored their rows and computed none. |
| A standby that is called on must pass admission like any repair. | Warm standbys refused, and sessions replayed from nothing. | It already holds what the session needs now. |
| Most streams wait for their sources, so they need not share a downlink exactly. | `two-sites.toml`, whose downlinks are no faster than its uplinks, broke up to 120 promises a run. | Specs queued behind bulk, live peers were suspected, and the repairs brought more bulk. The main job hid it with downlinks five times its uplinks. |
| False suspicions on thin links come from the uplink. | They came from the client's downlink. | The ring ran 32 rows ahead, and one message of saved inputs could take seconds. Both now follow the link's rate. |
| Every late wake-up should be excused. | On a busy machine the failure detector's clock stood still. | Usual lateness was counted twice. |
| Late answers measure the network. | Time-outs of 8 s on a network of 20 ms. | All that was asked during one freeze counted as separate samples. |
| A replica that is behind is stuck. | Every prefill of over 2 s was hedged, on the same peer. | It was waiting for its inputs. |
| Slowing the steps of a replica that wastes work is harmless. | Deadlock. | Removed. |
| Bulk that is queued now will slow a whole session. | `cpus.toml` thrashed. | It passes. |

Three holes in the new code were found by tests that its author did not write. A standby that the user had never seen could reach a
token through a replica of an earlier route. A peer could stall a session for ever by its statuses. And a session that outlasted its
forecast was evicted before newer ones.

## What got worse

- **As 700 processes on 32 cores, the main job collapsed** at 869b564, in three runs of three, where 30e4102 kept every promise on 27 of those
  cores. [main-job-runs.md](main-job-runs.md#as-processes) has the runs. The simulator did not show it, since it gives each node a core of its own.
  [cpu.md](cpu.md) has the causes that were found. The job now only just fits, with 15% more CPU than before.
- Sessions of a client on a very thin link could stall for good, which has been fixed. See [fuzzer.md](fuzzer.md).
- A swarm of a tenth of the main job's size has waits of over 10 s on about half of all seeds. See [small-swarms.md](small-swarms.md).
- **A far client fails over more slowly.** Peers used to watch their neighbours. Now only the client suspects a peer, so at a round
  trip of 400 ms the switch takes 645 ms where it took 294, and the pause 1,086 where it was 733.
- **Pauses in a herd** are longer on ideal links. See [gate.md](gate.md).
- **Two requirements conflict** where an ordinary token takes 3 to 5 s. A healthy slow world must see no stall notice, and any wait of
  5 s must have one. [stalls.md](stalls.md) says which wins where.

## What was not tried

A separate connection for bulk. A way to make
use of Asia's peers, which carry 3% of the blocks of first routes.
