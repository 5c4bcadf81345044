# The real transport, simulated and tuned

**Decision.** `real_transport` is built from the mechanisms of Linux's TCP and of `crates/net`, with no constant fitted to a
result. It showed that TCP forgets its congestion window between two decode steps, so nodes now fill those pauses, and they
no longer use BBR. No kernel setting needs changing.

| `two-sites.toml`, the protocol of 30e4102; ms, p50 / p99 | pace | pause | first token | distance in a mean token |
| --- | --- | --- | --- | --- |
| 132 machines, CUBIC | 335 / 377 | 1,038 / 5,170 | 1,948 / 5,701 | 160 |
| **simulated with `real_transport`** | **333 / 380** | **1,291 / 5,720** | **1,927 / 6,895** | **158** |
| the difference; 5% is allowed for pace, and 30% for the rest | -1% / +1% | +24% / +11% | -1% / +21% | |
| simulated without | 321 / 359 | 1,092 / 3,837 | 1,468 / 6,919 | 145 |

The machines ran 30e4102, so the simulation must too. To repeat it:

```sh
git checkout 30e4102 && git cherry-pick -n 80f8813
git checkout 1570edc -- crates/lab/src/sim/network/congestion.rs scenarios/two-sites.toml
cargo run --release -- lab run scenarios/two-sites.toml --simulate --set network.real_transport=true --out run
```

**The agreement of the 99th percentiles is partly luck.** Each is the second largest of about 130 sessions, in one run on each
side. Seeds 1 to 5, which are other worlds, gave a `pause_p99` of 3.5 to 8.5 s and a `first_token_p99` of 6.0 to 9.3 s. With the slightly
later protocol of 80f8813, the scenario's own seed gave 341 / 385, 1,326 / 8,589 and 1,815 / 7,134, which misses on `pause_p99`. That run
and two of the five seeds broke a promise, where the machines broke none, so the model may be a little harsh on repairs.

## What is modelled

The code is in `lab/src/sim/network`, and each row has a known-answer test in `tests/real.rs` or `tests/replays.rs` there.
Every run in this entry, real or simulated, predates [slow-start](slow-start.md), and had CUBIC from a connection's first packet.

| mechanism | from |
| --- | --- |
| a dial takes two round trips, repeats its SYN each second, and fails after 5 s | TCP, then Noise with lazy negotiation; `protocol/src/transport/settings.rs` |
| a window of 10 segments, Reno until the first loss or long queue, then CUBIC with HyStart, and halving for each timeout's worth of idling | Linux's defaults, and [slow-start](slow-start.md) |
| 66 bytes of headers for each 1,448 | Ethernet, IP and TCP |
| a lost packet costs a round trip, two, or a timeout, and 30% of the window, or half under Reno | RFC 8985 and 9438; throughput is within 25% of Mathis's formula |
| `Backpressured` above 96 KB unsent; a queue on the receiver's downlink delays acknowledgements | the buffers of the kernel, Noise and yamux |
| in a cut, retransmissions back off, the connection ends after 8 s, and its other end is left half open | [cuts](cuts.md) |
| 75 µs a message and 650 µs a connection, at each end, on one core a node; timers wait for the core | measured, below |

Acknowledgements are not packets: the sender works out when each burst will be acknowledged. That keeps the cost to about a third more CPU.

`cargo test -p relay-net costs -- --ignored --nocapture` gave 97 to 135 µs for a message and about 1.3 ms for a connection, both ends
together, in four runs on a loaded machine. A swarm's processes are colder than that loop, so a message is charged the 150 µs that
[network](network.md) measured in a swarm.

**Left out.** Links have endless queues and serve in order. Acknowledgements do not queue on the receiver's uplink. A one-way cut stalls
both directions at once, where real TCP would deliver one more window. The real driver also reports `Backpressured` and at once `Drained` when one
turn writes over 32 KB. A node shares neither its core nor its open files with another.

## What it does to the main job

Seed 1, `tail_s=60`, on the control plane of 30e4102, single runs. Both predate the last correction of the window (1570edc).

| | pace | `pause_p99` | first token | distance | broken promises |
| --- | --- | --- | --- | --- | --- |
| without `real_transport` (another seed, `tail_s=450`) | 304 / 337 | 2.6 s | p99 7.4 s | 125 | 0 |
| with it (80f8813) | 426 / 773 | 8.2 s | 5.6 / 21.5 s | 224 | 40 |
| with fillers, and the new membership (3267b5d) | 399 / 642 | 8.8 s | 5.2 / 22.4 s | 192 | 41 |

So it costs far more than in `two-sites.toml`. The likely reason is that among 700 peers more connections are idle or new when they are
needed. In the one-region world below, with fillers, 95% of decode steps leave at once. The rest mostly wait 130 to 290 ms behind bulk on the same connection, whose
window is still small. **No real run confirms these figures**: the main job has been run on machines only with activations of toy size.

## Slow start after idling, and BBR

An activation of 16.5 KB and a one-byte answer, on plain sockets between two network namespaces; mean ms.

| one every | 20 ms apart: 0.2 s | 0.32 s | 1.5 s | 96 ms apart: 0.32 s | 0.7 s | 1.5 s |
| --- | --- | --- | --- | --- | --- | --- |
| CUBIC | 22 | 44 | 44 | 101 | 200 | 205 |
| Reno | 22 | 44 | 44 | 101 | 201 | 201 |
| BBR | 29 | 28 | 28 | 131 | 132 | 132 |
| BBR, after one transfer of 2 MB | 22 | 22 | 22 | 101 | 100 | 102 |
| **CUBIC, with a byte every 0.1 s** | **22** | **22** | **22** | **102** | **102** | **100** |

**Why BBR cost 15%.** It paces packets by the highest rate that the connection has shown. One that has carried only steps shows one step a round
trip, so every step is spread over a third of a round trip, at every hop, however often steps come. One bulk transfer cures it, but most
connections never have one, and most kernels do not load BBR.

So a socket that starts with BBR is switched to CUBIC, or to Reno where the system allows a process nothing else (`transport/socket.rs`). And for 2 s
after a step of over 14 KB, a pause of 190 ms is filled with a frame of five bytes (`keep_warm.rs`, which the simulator runs too). The price of
leaving BBR is bulk on lossy paths, where it is faster. That was not measured, and neither was `two-sites.toml` on machines again.

| 210 peers in one region, 600 sessions, simulated; single runs | pace | `pause_p99` | distance | messages a token |
| --- | --- | --- | --- | --- |
| without `real_transport` | 317 / 360 | 1.6 s | 135 | 22.5 |
| no fillers | 371 / 498 | 7.4 s | 174 | 29.9 |
| **fillers** | **350 / 492** | 9.7 s | **158** | 31.9 |
| fillers, and `Backpressured` at 32 KB (not built) | 351 / 453 | 5.4 s | 162 | 30.7 |

## CPU a token: no gain in the transport

Sixty peer processes and 150 sessions took 5.4 ms a token at 1570edc, on a loaded machine. By `perf`, roughly:

| the model | context switches and timers | `net`, tokio, libp2p and ciphers | the kernel's TCP | allocating and copying | the protocol | the lab's edge |
| --- | --- | --- | --- | --- | --- | --- |
| 28% | 17% | 14% | 8% | 7% | 5% | 3% |

All frames that a node makes for one neighbour in one turn already leave in one record and one write (`transport/yamux`), and no function of the
transport has 1%. So 3.5 ms cannot be reached here, and nothing was changed. It takes fewer wake-ups, which means fewer messages and batches.

## Wrong guesses

- **That a window in light use shrinks** (RFC 2861), which would have made fillers useless. The first model did that. A real window kept its 34 segments
  through 1.5 s of single bytes, so the rule was removed.
- **That endless queues made repairs too slow.** With queues of 1,000 packets and a loss on overflow, `pause_p99` over six seeds was 3.6 to 9.3 s,
  against 3.5 to 8.5 s. It was left out.
