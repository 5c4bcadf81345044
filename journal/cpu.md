# Fitting the ring on one machine

**Problem.** The ring delivers five times the tokens of the plain design, and its first run as 700 processes
collapsed at 800 sessions: 2,000 tokens a second, no idle core, timers seconds late. At 2,000 sessions the swarm
sends about 140,000 messages a second and makes up to 2,000 new connections.

All figures are single runs on 32 virtual cores of an AMD EPYC that was doing other work too, while the protocol
was changing. Cores are from `perf record -a` over 4 s. Read differences under 10% as noise.

## What was changed

| | before | after | measured at |
| --- | --- | --- | --- |
| Noise on `snow` with AWS-LC's X25519, and the static key derived once | curve arithmetic 3.1 cores | 0.6 to 0.7 | the collapse, against 2,000 sessions |
| our own yamux, and no buffers on idle connections | 11.1 GB | 7.8 GB | 500 sessions; with the row above |
| routing weighs eight ways at once (`exits.rs`) | clients' protocol code 1.3 cores | 0.8 | 2,000 sessions |
| the lab's processes load their code at one address | 10.8 cores | 9.2 | 500 sessions; a tenth fewer rows in the second run |

Naps now wait on the timer that is set already, and work of up to 2 ms stays on the network's thread. Neither
was measured alone.

`libp2p-noise` does five Montgomery ladders on each side of a handshake where three will do, and has no way to
swap its arithmetic. Both layers keep libp2p's wire format, and a test runs them against libp2p's own. They are
nonetheless our code in a sensitive place: see the review below.

The common address rests on a guess: a core takes turns among dozens of processes, and its branch predictor goes
by address. The machine has no counters to confirm it.

## Result

`relay lab run scenarios/lanternfish.toml`, with and without `--simulate`, at 5a499ae. Builds ran on six of the
cores during the first.

| | processes | simulated |
| --- | --- | --- |
| `pace_p50` | 341 | 317 |
| `pace_p99` | 416 | 371 |
| `pause_p99` | 4,767 | 4,636 |
| `first_token_p99` | 6,388 | 5,774 |
| `tokens_per_s` | 5,931 | 6,367 |
| violations | 0 | 0 |
| `late_p99_ms` | **6.0** | |
| CPU a token, peak memory | 4.7 ms, 30.3 GB | |

So that run's scores do not count, and its `pace_p99` is 12% from the simulator's. The swarm takes some 25 cores:
6.6 in the kernel, 5.8 in the model, 2.9 allocating, 1.6 in the protocol. Memory was still rising at the end, by
about 2 GB a minute. Vanished peers keep theirs, but how much that explains was not measured.

## The review of Noise and yamux

Both had one reading against their specifications, apart from their writing. That is no outside audit. It found
no fault in the handshake, where tests now cover a borrowed proof, low-order points, new ephemeral keys and 2,000
random tamperings. It found eight in what a stranger can do afterwards, each fixed with a test that failed before:

- A flood of frames, or of empty records, kept the thread and the connection's lock until Tokio's budget ran out (two faults).
- Closing waited for ever on a side that does not read. It now waits 5 s.
- A writer that waited for the socket missed its stream's reset, and its waker outlived the stream, so that such
  wakers could pile up without bound (two faults).
- A frame of 16 MiB was held before any window was checked. The limit is now 1 MiB.
- Stream 0 could be opened, and data was taken after a stream's end (two faults).

The fixes add no allocation, lock or system call to a message, but their cost was not measured. Still true: a
connection can hold 80 MiB unread and nothing bounds the sum over connections; a reset reads as a plain end,
which the framing above has to notice; and our copies of keys are not wiped from memory.

**Going back** takes libp2p's `noise` and `yamux` features, and its two configurations in `transport::swarm`, as
`stock()` in `transport/tests.rs` has them. The lab also needs its muxer that puts the `Edge` around each stream
again, which db8317e removed. Nodes can change one at a time, since the wire is the same. The price is the first
two rows of the first table.

## Tried, and left out

| | result |
| --- | --- |
| glibc's allocator, in half the processes | 15% more CPU a peer than mimalloc |
| huge pages for the heap, in half the processes | 9% less CPU a peer, but 30 GB in all where the other runs had under 18 |
| pinning to one core, or to two | 5% less CPU at 500 sessions; groups of four at 2,000 were later, not sooner |
| `SCHED_BATCH`, in alternate 6 s | a fifth fewer switches, the same CPU |
| non-temporal prefetches of the attention cache, in alternate 3 s | no difference |
| fat LTO with one codegen unit | the build had not finished after 200 s |

**A wrong guess:** that a leaner yamux would make a steady message much cheaper. At 500 sessions the swarm took
10.8 cores with it and 8.9 without, under a protocol that had meanwhile come to compute 40% more rows, so no gain
was shown. A message costs what it does because it wakes a cold process.

## What is left

Only half of the messages are steps. A quarter are prompts, replays and copies, cut into pieces of about seven
rows, and peers compute three rows for each step. Sending those in larger pieces is the next lever.
