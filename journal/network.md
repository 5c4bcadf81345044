# The network, and what a message costs

The main scenario has to run as 700 processes on one machine, with emulated delays at most 5 ms late. So
the figure that shaped `crates/net` and `crates/processes/src/edge` is CPU for each message.

## Choices

**The node reads its own streams.** libp2p's behaviour only opens one stream on each connection and hands it
over. A message then skips libp2p's two channels, and the swarm and Kademlia are polled only when something
woke them. Each side starts with a hello (model, listening address), which does the job of `identify`, and
ends with a bye. That is how an idle close is told from a loss, and why a message that crosses one still arrives.

**The receiver holds a message until it is due.** The sender stamps each write with the time at which it
would leave its uplink, and writes at once. The receiver adds flight and downlink, with the simulator's own
`link.rs`. Holding at the sender would take a timer there and another for the downlink, and would add the real
trip through the kernel to the emulated one. The stamp is on streams, not on messages, so Kademlia pays too.
A dial's real handshake runs inside its emulated round trip.

**One `timerfd` a runtime**, since tokio's timers round up to the millisecond and a token waits on some thirty.

**Signatures are checked once a process.** The memo is keyed by the signed bytes, so clients that share a
process share the work of a pure function, and learn nothing from each other.

## Measured

A 32-core AMD EPYC virtual machine. The scenario: one region with 20 ms round trips, 36 peers pinned to 12
spans of 8 blocks, 120 sessions with short prompts, every hop through the client. The simulator counts 30
messages a token there. Variants ran side by side, once each, on a machine that was not otherwise idle, so
read 3% as noise. CPU is that of all processes over 12 s, and includes the model, about an eighth of it.

| | CPU a token | wake-ups a token |
| --- | --- | --- |
| first version | 5.78 ms | 57 |
| yamux on a task of its own, flushing once for all ready frames | 5.43 ms | 58 |
| yamux's pings wait for other traffic; replicas' connections are kept | 5.21 ms | 56 |
| sleep through early packets when an alarm is near (`edge/nap.rs`) | **4.53 ms** | 41 |

That is about 150 µs a message, both ends, emulation and model included. The profile is flat: a third kernel,
and no library above an eighth. Trivial functions rank high, which suggests cold caches after each wake-up, but
this machine has no counters to show it. Fewer messages and fewer wake-ups are the levers that remain.

Tried against the third row, and left out:

| | CPU | why not |
| --- | --- | --- |
| always nap 8 ms, alarm or not | -13% | no better than the rule above, and wakes more (44) |
| huge pages for the heap | -9% | three times the memory, and timers 5.1 ms late at p99 against 0.5 |
| each process pinned to a core | -10% | not tried at full size, where a busy core could not hand work on |
| huge pages for the code, fat LTO, never purging the heap | -3%, -3%, -2% | within the noise |

The first table's runs all had huge pages for the heap; the binary that we ship has not.

A nap delays each flight of a real handshake by up to 8 ms, so a dial within a region can take somewhat longer
than its emulated 20 ms. The lateness figure does not see that.

## Kademlia

- No setting stops the automatic bootstrap. Starting one cancels the scheduled one, and finishing it at once,
  bucket by bucket, sends nothing.
- Buckets hold 64, so that a bootstrap node can name a key's replicas at once, and a full bucket is never
  offered a peer, since that makes it dial.
- A node answers for a shelf only while it is near the key, and only after it has read the shelf itself. Else
  the first nodes of a growing swarm would go on answering with what they stored when it was small.
- A lookup unites three answers, or those within 0.5 s of the first, and ends after 3 s whatever is frozen.

Two wrong guesses showed when requests were counted while 300 peers joined. `get_closest_peers` ignores the
replication factor, so each announcement was written to 19 nodes and not 8. And a newcomer knows so few nodes
that it believed itself near far keys. Mending both cut Kademlia's dials from 26,600 to 19,000, and the CPU of
the first minute from 209 s to 173 s (with the counting). Joining is still dear: under a 30 s lag every shelf
looks empty, and a lookup that finds nothing asks some 25 nodes.

## Not done

Addresses are IPs, not names. The timer for systems without `timerfd` has not been run.

Noise and yamux have since become our own, which replaced the pump and the waiting pings: see [cpu.md](cpu.md).
Peers behind routers came later too: see [routers.md](routers.md).
