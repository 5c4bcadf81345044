# Running 700 peers as processes on one machine

**Problem.** A run of `lanternfish.toml` is 703 nodes, 3,000 clients and, at its fullest, 66,000 socket ends,
on one machine. The lab must not distort what it measures, and must leave nothing behind.

## Choices

- **One director for both modes.** The lab's process only carries out the commands that the simulator also
  obeys, so the two meet the same peers, prompts and faults.
- **Times are taken where things happen**, on the machine's monotonic clock. Tokens travel to the lab in
  batches, and all else at once. The lab's process takes 0.1 to 0.15 of a core at full size. That includes
  reading every process's memory (PSS), after which the gauge rests twenty times as long as it read.
- **A hundred clients to a single-threaded process.** Each of the 30 takes about 0.15 of a core.
- **Vanishing is SIGSTOP for good.** Killing would send resets. The price is that a vanished peer keeps its
  memory until the run ends. Its kernel still acknowledges segments, which no node can see.
- **A frozen child cannot notice that the lab has died**, so a closed channel is not enough: each child asks
  the kernel for SIGKILL on its parent's death. A test kills the lab while a node is frozen.
- **Each peer has its own loopback address, and all share one port** below the kernel's ephemeral range, so
  a restart finds its address free. libp2p by default dials from `0.0.0.0` and its listening port, which
  would be one source for all peers. Emulated nodes therefore dial from fresh ports.

For several machines, see [hosts.md](hosts.md).

## The plain design in both modes

`relay lab run scenarios/lanternfish.toml`, with and without `--simulate`, at f30f60c, on 32 virtual cores of an
AMD EPYC. One run each.

| | processes | simulated |
| --- | --- | --- |
| `pace_p50` | 1,928 | 2,001 |
| `pace_p99` | 4,920 | 4,721 |
| `pause_p99` | 14,329 | 17,356 |
| `first_token_p50` | 4,336 | 4,549 |
| `tokens_per_s` | 1,234 | 1,262 |
| `refused_share` | 1.2% | 4.8% |
| violations of promises 1, 2 and 6 | 0 | 0 |
| violations of promises 3 and 4 | 567, 247 | 416, 128 |
| `late_p99_ms` | 1.95 | |
| CPU, peak memory | 6,663 s, 20 GB | |

Under full load the swarm takes 15 to 18 cores, a quarter of them the clients'. With no sessions it takes 3
to 5. The profile is flat: 28% kernel, 11% tokio, 7% the model, 6% the allocator, 6% the protocol.

## What failed

- **A busy machine ruins a run, and not gently.** With compilers taking the idle cores, timers ran seconds
  late and throughput fell from 1,200 tokens a second to 30. Handshakes rose from 4% of the CPU to 15%. A
  full-size run needs about 20 cores to itself; the status line shows each second's lateness for that reason.
- **Tracing system calls during a run** did the same for some seconds. That run's `late_p99_ms` was 152.
- **A wrong guess:** a status line of 0 tokens a second looked like a stall, but the history had no gap.
  Clients reported once a second and the lab counted once a second, and the two beat.
