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

**What was left.** The crash moves some fifteen sessions to two holders with 50 Mbit/s each. The longest pause was
8.5 s simulated, and 7.5, 13.9 and 14.8 s in the three runs above: two broke the promise. Replays were granted and then
refused again. A cause of that was fixed later, but the machines could not be had again, so this run has not been repeated.

## Clocks

Nothing expires by the wall clock, but the DHT's entries are dated against replays, and were refused beyond ten
minutes. A peer a time zone off could then neither write nor read. Now nodes tell their callers the date
(`net/src/calendar.rs`). I tested it with `relay serve` on four machines, one an hour fast and one a day slow, and
counted the cards that each read from the DHT with `relay status --log relay_net=debug`.

- **The median of the dates heard failed**: the slow machine had heard two, took the fast one's, and went missing.
- **The most common date works.** All four read all four cards in every read. The fast peer was then killed, and its card
  was gone 103 to 116 s later, within the 120 s that any card lives.

## A cut costs CPU

When a site is cut off, its clients call every holder of the blocks that they lack. On a machine with 250 sessions
the client processes went from 15% of a core to 60%, and its timers ran 50 ms late. Some sessions of the busiest process
said `no_holder` for half a second, though holders were in reach: 7 in one run and 4 in another, and none in the
simulator, where a handshake takes no CPU. A client now gives holders back the time that it ran late. Both runs were
repeated once after that, and kept every promise.
