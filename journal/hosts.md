# The lab on several machines

> The lab's part stays. What the swarm did in these runs is the first control plane, which [control-plane.md](control-plane.md) superseded.
> Commit 30e4102 holds the code that is described and measured here.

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
refused again. At a94a049 three more runs, on machines of two cores, **kept every promise**: the longest pauses were 5.4, 8.9 and
4.7 s (simulated 6.9), and the mean gaps 436, 439 and 441 ms (436). The slowest first tokens took 10 to 13.5 s against the
simulator's 6.5, which I have not explained.

## Clocks

Nothing expires by the wall clock, but the DHT's entries are dated against replays, and were refused beyond ten
minutes. A peer a time zone off could then neither write nor read. Now nodes tell their callers the date
(`net/src/clock_offset.rs`). I tested it with `relay serve` on four machines, one an hour fast and one a day slow, and
counted the cards that each read from the DHT with `relay status --log relay_net=debug`.

- **The median of the dates heard failed**: the slow machine had heard two, took the fast one's, and went missing.
- **The most common date works.** Every machine read all four cards each time. The fast peer was killed, and its card
  was gone 93 to 112 s later, within the 120 s that any card lives.

## A cut costs CPU

When a site is cut off, its clients call every holder of the blocks that they lack. On a machine with 250 sessions
the client processes went from 15% of a core to 60%, and its timers ran 50 ms late. Some sessions of the busiest process
said `no_holder` for half a second, though holders were in reach: 7 in one run and 4 in another, and none in the
simulator, where a handshake takes no CPU. A client now gives holders back the time that it ran late. Both runs were
repeated once after that, and kept every promise.

## Faults on four machines

240 peers and 500 sessions of the main job's kind, in two sites 90 ms apart. One machine's clock was set an hour
ahead and another's a day back. The first was paused for 15 s, the second lost its power for 30 s, the sites were cut
apart for 30 s, and 2% of packets were lost for 30 s. A machine is a quarter of the swarm, so `capacity_stalls` was
set beforehand, and `refused_max` to 0.3. Three runs, as fixes landed, broke 4, 8 and 0 promises, and none had a wrong
token. In the last (d83b9bb) 8 waits passed 10 s at the pause and 153 at the cut, the longest 25 s, all excused by
`capacity` or by further losses.

## The main job on thirteen machines

At 09e2067, seed 1, `--settle-s 75`, one run each. The aim was sixteen machines in four sites, and then three times
the load; only thirteen could be had, in three sites. Each had 8 virtual cores of an AMD EPYC. Europe and the east of
the US shared a site, so the lab emulated what the real round trips (70, 130 and 200 ms) left of the scenario's.

| without faults | simulated | machines | | 180 peers: simulated | 4 machines |
| --- | --- | --- | --- | --- | --- |
| `pace_p50` | 309 | 355 | +15% | 296 | 313 |
| `pace_p99` | 348 | 402 | +16% | 336 | 345 |
| `pause_p99` | 2,564 | 2,879 | +12% | 2,200 | 3,082 |
| `pause_max` | 3,840 | 7,155 | +86% | 3,487 | 4,644 |
| `first_token_p99` | 6,743 | 8,715 | +29% | 3,868 | 3,919 |
| `tokens_per_s` | 6,578 | 5,516 | -16% | 1,294 | 1,212 |
| `late_p99_ms`, worst machine | | 27 | | | 2.6 |
| broken promises | 0 | 0 | | 0 | 0 |

| machines | run | cores busy, each | cores stolen, each | the lab's memory, GB |
| --- | --- | --- | --- | --- |
| 3 | us-east's peers | 3.6, 4.1, 4.1 | 2.4, 1.7, 0.8 | 3.8, 3.6, 3.5 |
| 4 | europe's peers | 3.4, 3.3, 3.5, 3.3 | 0.8, 1.2, 1.8, 1.2 | 2.9, 2.9, 3.1, 2.8 |
| 2 | their clients | 2.1, 1.6 | 0.7, 4.5 | 2.4, 2.2 |
| 2 | us-west: both, and peers | 4.4, 4.2 | 1.4, 2.0 | 4.2, 4.0 |
| 2 | asia: both, and peers | 2.7, 1.2 | 2.1, 0.3 | 2.8, 1.3 |

By our own rule those scores do not count: timers ran over 5 ms late. Of the 46 ms of pace, 40 are between hops, and
compute, queues and links are within 7 ms of the prediction. The hypervisor took 21 cores' worth of time beside the 41
that were used, and the smaller run, whose timers were on time, agrees on pace within 6%. So I put the gap
down to waiting for a CPU, without having proved it. A real connection also takes two round trips to open where the
scenario charges one, which may be part of the longer pauses and first tokens. I did not separate the two.

### With faults it collapsed

The same faults as above, to machines of us-west and asia. **No token was wrong, missing or repeated, but 5,113
promises of time, notice and admission were broken, at that commit.** The pause took an eighth of the peers
away for 15 s. Throughput fell from 6,000 tokens a second to 1,200, and had regained only 2,400 four minutes later.
Some sessions never resumed. The later faults fell on a swarm that was already down, and show nothing of their own.

Three of the four machines with clients, about 500 sessions each, ran out of CPU. On asia's, connections rose from
21,000 to 84,000 and more; on europe's, four packets in five were retransmissions. The fourth had CPU to spare, saw the same rise, and
recovered within 20 s. That fits a loop, which I have read in the code but not confirmed by experiment:

1. A session that has waited calls every holder of the blocks in doubt, each second (`session/roll.rs`).
2. Most calls need a dial. Nothing bounds how many run at once, or waits longer after a failure (`net/src/wire`).
3. Short of CPU, handshakes miss their 5 s, and steps are late too. So more blocks are in doubt.

Hundreds of clients to a machine is the lab's doing, but a busy gateway is much the same. The simulator charges a
handshake no CPU, and cannot show this. `strain.md` has what it turned out to be, and the next run is below.

### Two stress scenarios

Unchanged, at 0bce2f2, on eleven such machines in one site, with all delays emulated. One run each.

| | `stragglers.toml` | `overload.toml` |
| --- | --- | --- |
| wrong, missing or repeated tokens | 0 | 0 |
| violations of promises 3, 4 and 5 | 0 | 5,979, 2,072, 2,554 |
| `pace_p50`, `pace_p99` | 404, 504 | 2,323, 74,405 |
| `pause_p99` | 3,421 | 216,105 |
| `tokens_per_s` | 4,872 | 1,602 |
| `late_p99_ms`, worst machine | 26 | 1,770 |

The flash crowd alone set off the same collapse, with 128,000 connections on one machine. Throughput fell from 6,000
tokens a second to 140, and was back at 2,200 when the run ended.

**At f0f8276 the same run kept every promise** (`strain.md`). It gave 6,220 tokens a second at 529 / 855 ms, with a `pause_p99` of
5.5 s, and refused 77%. It kept 58 of the 88 cores busy, and timers ran 43 ms late, so those scores do not count.

## The main job on sixteen machines in four sites, with faults

Twelve machines of 5 to 7 virtual cores for the peers, and four of 6 for the clients, with the scenario's round trips between
the sites. As before, `capacity_stalls` was set, and `refused_max` to 0.3. One clock was set an hour ahead and one a day back.
At aa19c02, one run. **No token was wrong, missing or repeated**, and nothing collapsed.

| at | fault | waits of over 5 s, and over 10 | promises broken |
| --- | --- | --- | --- |
| 126 s | two machines, with a sixth of the peers, paused for 15 s | 239, 9 | 0 |
| 166 s | one, with a tenth, without power for 30 s | 81, 0 | 0 |
| 216 s | asia cut off for 30 s | 517, 494; the longest 75 s | **235, 39 and 408** of promises 3, 4 and 5 |
| 276 s | 2% of packets lost for 30 s | while asia was still recovering | none outside asia |

**Asia cannot carry its own sessions.** It has a quarter of the clients and 15% of the peers, with 15 Gbit/s of uplink in all.
Its 518 sessions each need about 350 rows of 16 KB replayed through twelve hops, and copied back: 18 s for the replays alone,
and 36 with the copies. So the simulator too has 492 waits of over 10 s at such a cut, and it showed three more things.

- Each grant turned a session's notice back to `repairing`, until those spells passed 10 s. Fixed in 4f24433: 13 violations became 0.
- **Promise 5 breaks at the heal** (157 simulated). A newcomer anywhere that asked a second before it, and has its first token a second
  after, has passed every session that still starves in asia. Only having none left by then would keep it.
- All the replays crawl together, where by the arithmetic half could be done in 18 s. Serving them in order of rank was not tried.

At the heal, asia's clients had 100,000 connections. I took that for dials to every holder beyond the cut getting through at
once, so 4f24433 probes with one silent holder a block. **That was not it, or not all:** the next run had 94,000.

### Again, at a94a049

The same machines and faults, one run. **It still breaks promises: 66, 16 and 356**, all for asia's clients and from the cut on.
Of the 356, 345 name a newcomer elsewhere that asked in the last 4 s of the cut. Asia's sessions waited up to 73 s, where the
simulator's wait 40, and a minute after the heal had half their former pace. Their machine ran 70 ms late, against 999 before.
The pause and the loss of power again broke nothing. Before the first fault the swarm gave 6,000 tokens a second, against 6,600 simulated.

| machines | cores | busy | stolen | the lab's memory, GB | `late_p99_ms` |
| --- | --- | --- | --- | --- | --- |
| us-east's peers | 5 | 3.7, 3.6, 3.5, 3.6 | 0.1 to 0.4 | 2.7 to 3.1 | 12, 10, 18, 16 |
| us-west's | 7 | 4.3, 3.7 | 0.4 | 3.3, 3.2 | 7, 5 |
| europe's | 6 | 3.1, 3.6, 3.8, 2.9 | 0.1 to 1.5 | 2.7 to 3.0 | 3, 2, 8, 10 |
| asia's | 5 | 2.1, 2.3 | 0.1, 0.5 | 1.9 | 9, 15 |
| the four sites' clients | 6 | 2.9, 1.9, 2.2, 3.3 | 0.1 to 0.2 | 1.8 to 3.3 | 3, 1, 1, 70 |

### What is left

- **The run at three times the size has not been made.** It needs some 130 cores at once.
- **Going home after the heal was designed, and not built.** Asia's sessions still had their old hops' caches abroad until their leases ran
  out, 20 to 30 s into the cut. With those they would need no replay. It takes three changes. A peer must keep an expired hop as a standby.
  `session/home.rs` must take back a run of hops, since the stand-ins end at other boundaries. And the client must remember a hop through
  failed dials: a real connection ends 8 s into a cut, where a simulated one lasts, so the simulator could not judge it. It would shorten
  the waits, and would not keep promise 5 at the moment of the heal.
- Simulated again with the changes of `strain.md`, the cut alone still breaks 180 promises, and the longest wait is 42 s.
