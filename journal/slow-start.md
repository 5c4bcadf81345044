# Slow start without HyStart

**Decision.** On Linux, a socket that would have CUBIC has Reno until it loses a packet or builds a queue of 60 ms, and CUBIC from then on
(`net/src/transport/slow_start.rs`). That is CUBIC with a HyStart that ignores our own queue. On a busy uplink and a path of 80 ms, a replay of
8 MiB takes 1.1 to 1.9 s on average, where it took 2.1 to 3.6 s, and at worst 2.0 s, not 5.1. **It does nothing after a cut or on a lossy path,
and nothing on macOS or Windows.** The simulator's `real_transport` follows it, and so describes a swarm of Linux machines.

## The problem

In simulated runs, most long pauses were replays of some 500 rows that took 6 to 8 s over 80 ms. HyStart ends CUBIC's slow start once the round trip has
grown by an eighth, and by 4 to 16 ms. A busy peer keeps more than that queued on its uplink, on purpose. So a connection that carries steps leaves
slow start at about 24 segments, for life, and its window then grows by 5% a round trip. HyStart is a setting of the whole kernel. But any process may choose Reno.

## How it was measured

Plain sockets with our options, on Linux 7.3, between two network namespaces. A small C program joined their tun devices by a delay line, and played both
ends by the same rule as `slow_start.rs`; the nodes' own transport was not in these runs. The uplink carries 100 Mbit/s and holds 200 ms. Other connections
were not sockets, but took their time on that link. The sender paces 8 MiB to the link in pieces of 128 KiB, and sends a step of 16.5 KB every 300 ms
on the same connection, with fillers. An *old* connection has carried such steps for 30 s.

Every 20 to 60 ms a batch puts up to 8 steps of other connections on the link (*light*), or up to 16 (*heavy*). Until the replay begins, three batches
in ten add a piece of bulk. In a *herd*, other bulk also takes every other turn, and every idle one. `lab/src/sim/network/tests/replays.rs` has the same workload.
The machine was loaded, but in a median run at most 1% of packets left the delay line over 4 ms late.

Seconds for the replay, as the mean of 10 runs, and the worst in brackets:

| | 20 ms: CUBIC | **chosen** | 80 ms: CUBIC | **chosen** | 200 ms: CUBIC | **chosen** |
| --- | --- | --- | --- | --- | --- | --- |
| new, light | 0.9 (1.0) | 0.9 (0.9) | 1.3 (2.1) | 1.2 (1.3) | 2.2 (2.2) | 2.2 (2.2) |
| new, heavy | 1.2 (1.5) | 1.0 (1.1) | 1.8 (3.6) | 1.4 (1.5) | 2.3 (2.3) | 2.3 (2.3) |
| new, herd | 1.8 (2.2) | 1.7 (1.8) | 2.1 (2.4) | 2.0 (2.1) | 2.9 (2.9) | 2.8 (2.9) |
| old, light | 1.1 (1.3) | 0.9 (0.9) | 2.1 (4.4) | **1.1 (1.2)** | 1.9 (1.9) | 1.9 (1.9) |
| old, heavy | 1.3 (1.5) | 1.0 (1.1) | 3.2 (4.5) | **1.3 (1.3)** | 2.0 (2.1) | 2.0 (2.1) |
| old, herd | 2.0 (2.3) | 1.7 (1.7) | 3.6 (5.1) | **1.9 (2.0)** | 2.5 (2.6) | 2.6 (2.6) |

Under CUBIC, HyStart had ended slow start before the replay on 31 of the 60 old connections at 20 and 80 ms, and on none at 200 ms. Before the replay, steps took
the same time under both. During it, at 80 ms, the median step was 34 to 44 ms late, against 40 to 83. The longest queue that other connections' steps met in a median run was 27 to 43 ms, against 28 to 41.

With light load and faults; seconds, as the mean of 5 runs (40 with steady loss):

| at 20, 80 and 200 ms | CUBIC | **chosen** |
| --- | --- | --- |
| one packet lost, 3 s before | 2.7, 9.5, 10.1 | 1.6, 5.3, 7.8 |
| a cut of 5 s, which ended 2 s before | 1.3, 4.0, 10.1 | 1.3, **4.4**, 10.2 |
| 0.3% loss (20 and 80 ms only) | 6.2, 23.5 | 6.0, 23.1 |
| an uplink that holds only 30 ms | 1.1, 2.9, 2.5 | 0.9, 1.2, 2.4 |
| a downlink of 20 Mbit/s that holds 50 ms | 3.6, 4.5, 4.6 | 3.6, 3.8, **5.3** |
| the same, holding 1 s | 3.6, 4.1, 4.3 | 3.6, 3.8, 4.3 |
| there, the latest step (median of the runs) | 0.43, 0.59, 0.60 | **0.59, 0.65, 0.90** |

The figures in bold are the price. Small buffers also overflow more: with the 30 ms uplink, 130 to 160 packets were sent again in two replays, against 0 to 140.
Where bursts overflowed that uplink and cost steps their packets beforehand, both crawled: 3.5, 10 and 18 s under CUBIC, and 3.4, 11 and 19 s with Reno first (3 runs).
While the socket has Reno, a write costs one more system call, at most once in 8 KB.

## Options

| | |
| --- | --- |
| Reno for good | It regains a window one segment at a time. After the cut, the replay took 2.1, 7.9 and 21 s, where CUBIC took 1.4, 4.5 and 10 (3 runs, with a fixed pattern of load). |
| Reno until the first loss | As fast as the chosen rule. But it fills a deep buffer before a slower link: steps were up to 2.1 to 2.3 s late, and over 1,000 packets were sent again. |
| **Reno until a loss or a long queue** | Chosen. The queue counts from a window of 64 segments, so that delayed acknowledgements cannot pass for one. It never ended an old connection's Reno before the replay, in 90 runs. |
| Turn HyStart off in the kernel | It needs root, and changes every other program on a volunteer's machine. Not measured. |
| Keep less queued on the uplink | A batch's steps alone pass HyStart's 4 ms. Not measured. |

A loss is read off the slow start threshold, not the count of retransmissions, which also counts a repeated SYN and needless probes.

## The simulator

Its window now has Reno first: slow start has no HyStart, and the first loss halves the window. CUBIC takes over at that loss, knowing nothing of it, or when a burst
has queued for 60 ms at a window of 64 segments. The means of 40 seeds against the real ones, which `tests/replays.rs` keeps:

| simulated against real | 20 ms | 80 ms | 200 ms |
| --- | --- | --- | --- |
| the six cases of the first table | -2% to +1% | -2% to +1% | -4% to -1% |
| after the cut | -5% | -1% | -7% |
| 0.3% loss | 0% | +7% | |
| the slow downlink that holds 1 s | 0% | -1% | -2% |
| its longest queue, against the latest real step | -2% | -16% | +26% |

No constant was fitted. The model is a little fast at 200 ms, for a reason that was not traced. Its queues have no end, so it also misses the losses in a small
buffer, and the second that they cost the slow downlink at 200 ms.

## Wrong guesses

- **That real replays crawl as often as simulated ones did.** The model's HyStart acts on any one delayed burst. Linux's needs nine delayed acknowledgements in a round
  trip, with no prompt one. At 80 ms the old model took 5.6 s on a new connection in a herd, where CUBIC took 2.1, and 6.1 s on an old one, where it took 3.6. After the cut it took 8.5 s, against 4.0.
  **So only part of what simulated scores gain by this change is a real gain.** The rest was the model's error. Its HyStart is still that harsh once CUBIC has taken over.
- **That HyStart protects nothing, since we pace.** We pace to our own uplink, and a slower link further on still needs protecting.
- **That a first loss is cheaper under CUBIC**, which keeps 70% of the window. It then lingers near the old window for seconds. A CUBIC that has just taken over remembers none.
