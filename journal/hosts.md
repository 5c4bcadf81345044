# The lab on several machines

**Problem.** On one machine every packet crosses loopback, and every delay is the lab's own arithmetic. That
hides real handshakes, retransmission, slow start, and clocks that disagree.

## Choices

- **Every host draws the whole world and keeps a share** (`world/share.rs`). One director that commands
  agents would have kept the world identical, but its commands would cross the very network that is being
  cut, and pausing its machine would stop the world. The price is in [docs/HOSTS.md](../docs/HOSTS.md).
- **Stamps count from the write.** Wall clocks agree to tens of milliseconds, and the shortest flight is 10.
  So between hosts a packet says how long it would still wait on its uplink, and the receiver counts from
  when it reads it. A process therefore may not nap through arrivals, as it does on one machine.
- **A host's own pulses say when it was paused or off.** The operator's times would be those of the order,
  not of the effect. A cut cannot be seen from one side, so that is the operator's to state.

## Real rows on real links

[`real-links.toml`](../scenarios/real-links.toml) with `real_links = true` and `real_delays = "all"`: twelve peers
and two clients, each on a virtual machine of one or two cores, in two sites. Links were capped outside the lab at 50
Mbit/s (clients 300), and segments at 1,448 bytes. The machines' traffic passes through tunnels.

**One session** took 246 ms a token in the simulator, and 251 to 259 on the machines. **Forty did not agree.**
Gaps between tokens, in ms, one figure for each run:

| | mean | p99 |
| --- | --- | --- |
| simulated | 410 | 627 |
| CUBIC | 470, 459 | 1,927, 1,538 |
| CUBIC, without slow start after idle | 497 | 2,353 |
| BBR | 454 | 1,175 |
| **CUBIC, with bulk held back from clogged connections** | **411, 414** | **606, 621** |
| BBR, likewise | 451 | 965 |

My first guess was slow start after idle, and turning it off changed nothing. `ss` showed up to 1.3 MB unsent in
single sockets. Bulk was paced by the link's nominal speed, which the emulation always grants. TCP grants a
connection far less when it is new, after a loss, or across an ocean, and steps to the same node waited behind the
rest. Now a socket takes only 32 KB that it cannot send (`TCP_NOTSENT_LOWAT`), `net` tells the state machine when a
connection backs up, and bulk for that node waits where it can still be overtaken. A second connection for bulk would
have doubled the handshakes and sockets, and I did not try it. The simulator has no clogged connections.
Other changes landed between the two sets of runs; the simulator gave 417 and 757 before them.

**Slow start is real on quiet connections.** With plain sockets 96 ms apart, 16.5 KB and a one-byte answer took:

| one every | 0.15 s | 0.3 s | 0.6 s | 1.5 s |
| --- | --- | --- | --- | --- |
| CUBIC | 97 | 98 | 192 | 194 |
| BBR | 124 | 124 | 124 | 123 |

No socket option turns that off, so [the guide](../docs/OPERATING.md) gives the kernel's setting.
