# What a simulation costs

**Decision:** keep three small changes that save about 4% together, and recommend `-C target-cpu=native`, which saves 8%, for
builds that stay on their machine. The profile is flat, and no change that keeps histories as they are was found to save more.

The main job took about 18 core-minutes, and each one saved is room for more seeds in the gate.

## How it was measured

```sh
perf record relay --threads 2 lab run scenarios/lanternfish.toml --simulate --out run --set network.real_transport=true \
    --set warmup_s=30 --set measure_s=20 --set tail_s=10 --set 'events=[]'
```

The machine had no hardware counters, and a load of 30 to 110 on its 32 cores. One binary's user time varied from 230 to 250 s between
runs. So each figure compares a single pair that ran at the same time, and a difference under 2% means nothing.
Every variant wrote the same history.

## The profile at dc66259

| | share |
| --- | --- |
| the search for a chain (`routing`) | 17%; about 11% in the steady state of the whole job |
| the simulated network | 12% |
| the allocator | 5% |
| BLAKE3 of the activation logs; the kernel; copies | 2 to 3% each |
| `Outage::doubt` | 2%; 3% in the steady state |
| whether a request fits the swarm | 1% |
| the event queue | 1% |
| the checker, the scores and writing the history | 0.1% |
| the rest, nearly all in the peers' and clients' state machines | 54%; no function over 7% |

Outside `routing`, the hottest lines are the first touch of a table's entry or of a box. The heap is 1.9 GB, of which 99% was in huge
pages already. A replica is touched once a token, and by then it has left the processor's caches.

## What was tried

| | user time | |
| --- | --- | --- |
| Receiving reads no `Sender`; its queue is freed when empty; its last two bursts lie inline | network: 11.8% to 10.0% | kept |
| `Outage::doubt` stops counting once its answer is known | 1.9% to 0.6% | kept |
| The scan for a large enough cache stops once every block has one | 1.2% to 0.1% | kept |
| those three together | 221 s to 212 s | |
| `RUSTFLAGS=-Ctarget-cpu=native` | 230 s to 211 s | recommended. Such a binary may not start on another machine, so it is no default |
| the same, with profile-guided optimisation | 235 s to 208 s | 3% more, for a second build and an `llvm-profdata` that matches the compiler |
| prefetching a node's whole struct before each input | 260 s to 259 s | nothing |
| the same, and the next flights and ports too | 260 s to 253 s | 3% is not worth `unsafe` in the lab |

The three kept changes also left all 403 histories of `scripts/same-histories` as they were.

**Wrong guesses:** that the checker, the history's file or the event queue would matter, and that a profile-guided build would gain 15%
or more.

## What is left

None of these was tried.

- `cheapest_ring` searches once for each of up to six anchors, and works out the same distances each time.
- `Uplink::send_bulk` visits, after every batch, each stream that is only waiting for promised rows: about 3%.
- A step looks its replica up in three tables: the server's, the KV store's and the worker's.
- [Threads that wait for a window's slowest shard spin](simulator.md#speed). With two, that took under 1%.
