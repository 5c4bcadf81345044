# The simulator

Designs are chosen by simulating `lanternfish.toml`, so it must agree with real processes, and be quick
enough to run after every change. The figures are single runs of the plain design on a shared 32-core machine.

## One world for both modes

An I/O-free director (`lab/src/world`) draws the world and writes the history. The simulator and the process
runner only obey it, and both price links with `link.rs`. Each peer, slot and event draws from a stream named
by its place in the scenario, so faster software meets the same peers, prompts and faults. At `f30f60c`,
`pace_p50` was 2,001 ms simulated and 1,928 ms as processes.

Time 0 comes once every peer has served and the DHT has had its lag, and 2 s more, to show it.

## Speed

The first version was one queue on one core. We expected the queue and the network to be the cost, and made
them lean: a wheel of buckets, two events a message, node numbers inside the keys. It took 231 s for 22
million messages, and a profile of its first 40 s put only a fifth of that in the simulator. The rest was the
state machines, so no better queue could have helped. Running many nodes at once could.

No message takes less than half the shortest round trip, 10 ms here. So nodes are dealt into shards, which
run each window of that length side by side and swap messages after it. The director acts between windows.

| `relay lab run scenarios/lanternfish.toml --simulate` | wall | CPU |
| --- | --- | --- |
| one queue, system allocator, machine overloaded | 231 s | 231 s |
| 16 shards on 32 threads, each window handed over from outside the pool | 64 s | 468 s |
| 16 shards on 16 threads, the loop inside the pool | 51 s | 347 s |
| the same with `RAYON_NUM_THREADS=8` | 50 s | 245 s |

It peaks at 1.4 GB. A window ends with its slowest shard, so threads beyond 8 mostly wait; for several runs
at once, give each a few. The number of shards follows from the scenario, never from the machine: the last
two runs wrote the same bytes. The price is that a slot asks again up to 10 ms after its session ends.

## Memory

A world of 2,100 peers and 1,500 sessions after 90 s, by a sampling allocator; single runs.

| | activation logs | membership tables | all that is allocated | resident |
| --- | --- | --- | --- | --- |
| the first control plane (1570edc) | 1.0 GB | 0.7 GB | 2.0 GB | 2.9 GB |
| the same, with the tables stored densely | 0.9 GB | 0.5 GB | 1.8 GB | 2.5 GB |
| the second, with dense tables and logs that grow by a quarter | 0.5 GB | 0.6 GB | 1.6 GB | 2.0 GB |

The simulator's own share is under a tenth. The logs' growth was kept (2d65d7a). The dense table was not: it changes the order in which peers
are visited, and so what every seed does, and one test of a cut then failed. **`lanternfish-10x.toml` does not fit in 24 GB:** half of it [took 27](heal.md).
A run with both changes was stopped 17 s into its 360, at 5.5 GB. About a fifth of its CPU then went to `Membership::make_room`, which counts a full
table anew for each advert that is offered to it.

## What it leaves out

- Kademlia's routing tables. Every node reads one true list of members, and a new replica catches up at no
  cost. Queries do pay for their dials, round trips and bytes, and meet frozen nodes and cuts.
- The handshake's bytes. Without [`real_transport`](real-transport.md), also TCP's windows, loss and back-off, and the CPU time of
  messages: what a cut held then arrives the moment it heals.
- The CPU time of the protocol's own logic.
- Of fair play, saved activations are checked only five times a second, and by the peer's own count, here and as
  processes. The span and the KV cache are counted by the lab in both modes ([prices](prices.md)).
- A node's `memory` in the scores is counted from its cards, hops, tapes and shelves. A leak elsewhere would not show.

## The fuzzer

A seed takes about 7 ms of CPU. Faults at random times would seldom hit an admission or a replay, so some
wait for a message of that kind: in the first 300 seeds, 139 struck at an admission, 243 at a step and 272 at
a replay (which, by its messages, may also be a prompt). Afterwards only the blocks that lack a holder get a
new peer, unless caches are tight, because a newcomer could shake loose a session that is stuck.

A session counts as stuck if it is open 300 s after the storm. That also catches the merely slow: of 10,000
seeds of the plain design, 1537, 3604 and 6442 were still streaming then, and no token of any seed was wrong.
[fuzzer.md](fuzzer.md) has what became of that limit, and which promises a seed is held to.
