# A cut must not swamp the clients that wait for its heal

**Decision.** A client's dials that no hop waits for pass through one queue for each event loop (`net/src/transport/turns.rs`). A late client searches less often, plans within its side of a cut, and dials nobody on
speculation while it is swamped. It takes no sample of misses for a holder that it is connected to. Its waiting sessions look for the reason of their wait only when that is due, and not at each input.
That alone made the heal more than twice as quick, and missed the target of 8 s with no promise broken. [The second half](#the-heal-belongs-to-the-hops) of this page is how the rest was done.

## The problem

On 35 machines, [most broken promises came after a cut's heal](three-times.md). Five cores show the same. 240 peers have four of them. Asia's 170 sessions, in about 140 clients and two processes, share the fifth with three busy loops.

```sh
taskset -c 0-4 scripts/cut-region.py target/release/relay journal/swamped-heals.toml --out run --cut asia=25..55 --settle-s 25 \
  --client-cores 4 --rivals 3 -- --hashed --set seed=1
```

With [controls](late-proofs.md) the heal still took 25 to 44 s. The clients began 600 dials a second throughout the cut, and their timers were 1.5 to 2 s late.
A profile of the first 15 s, with the dials already thinned out:

| share of the clients' CPU | % |
| --- | --- |
| dials and handshakes | 26 |
| the roll call | 15 |
| Kademlia, going through its 256 buckets | 11 |
| plans | 11 |

Kademlia's part was not lookups. Each peer that enters a small table schedules a bootstrap, and the only way to cancel that is to start one. With [small buckets](client-buckets.md), a lookup swapped in up to twenty peers, and
each hello might add one. A client now keeps those that say hello as spares, and cancels once for each lookup.

## The result

Release builds in turn, on five of 32 virtual cores of an AMD EPYC that ran nothing else. These are all the runs there.

| seeds 1, 2, 3 | bd73adad | 04b91392 |
| --- | --- | --- |
| broken promises | 76, 20, 65 | **8, 2, 0** |
| of those, false `no_holder` | 14, 7, 16 | 5, 2, 0 |
| held-up sessions resume after the heal, median, s | 16.6, 13.4, 20.6 | **7.1, 7.0, 7.3** |
| the last of them, s; 44 is the run's end | 44, 21.5, 44 | **12.0, 9.6, 11.4** |
| timers late, p99, s | 1.7, 1.2, 1.7 | 0.6, 0.4, 0.6 |

In 04b91392 clients that were on time looked less often too, and a look could come after a notice was due. That gave the fuzzer a silent wait, so both were taken back afterwards. [The false notices](bugs/notices-a-late-client-misjudges-a-cut.md) are open.

## Options

All on seed 1, one run each, on a host whose other cores were overloaded. **The same build healed in 7.8 s and in 15.0 s, half an hour apart**, so only large differences mean anything, and no change's gain by itself is known.

| | broken promises | last resumed after, s | timers late, p99, s |
| --- | --- | --- | --- |
| as it was | 3 with the seeded model, 77 | 25, 44 | 1.5, 1.7 |
| 1: fewer looks, rarer searches, dearer dials, plans at home, no dials to report starving, and one scout in place of the hops' probes | 2, 3 | 18, 13 | 0.8, 0.7 |
| 2: the same without scouts, with Kademlia mended, the queue, and dials priced by the last two timers | 1, 29 | 7.8, 15.0 | 0.4, 0.7 |
| 2, with the dials to report starving | 6 | 9.0 | 0.4 |
| that, without plans at home | 15 | 9.1 | 0.4 |
| that, with plans at home and without the queue | 1 | 9.2 | 0.5 |
| 3: as chosen, but swamped from 100 ms and not 250 | 2 | 15.0 | 1.0 |

Most of what row 2 and its variants broke were false `no_holder`, and the long waits that contained them. They came back because the clients were no longer so late as to say nothing. The blocks had three or four holders at home,
so two wrong misses there, beside the cut's, made a sample. Hence the rule for connected holders. That cause is inferred from the code, and it was not the only one.
The queue shows no gain of its own in these runs. It held back about 600 of 2,650 handshakes at one heal.

## In the simulator

`relay lab fuzz --late --seeds 0..3600` fails 3 seeds at c3f05599, and 6 now: 247, 259, 2527 and 3391 are new. Any change draws late worlds anew. In 60 further draws each, those four fail 4, 4, 11 and 3 times before,
and 4, 2, 11 and 4 times after. `shared-cores` has no long wait on five seeds, and one refuses too many, as its record allows. `region-cut-shared-cores` was not run.

At c3f05599 `flapping` keeps every promise on seed 9721, where it once had two `overtaken`. No fix was made for them. The one long wait of `chats:real:1` is [K12](bugs/k12-stuck-batches-and-dead-neighbours.md), by its history:
the repair went to a peer that had become ten times slower 2 s before. That run also has a first token after 30.6 s, and refuses 6 of 4,234.

## What that left

- **The heal is bound by the clients' CPU.** In one of 7.8 s they made about 2,050 connections for 115 sessions, where their 86 clients' hops need some 700. They began 800 new dials for pings in the first 4 s.
  In a profile of an earlier variant's heal, dials and handshakes took 31% of the CPU, the protocol 26%, and Kademlia 6%. The rest was mostly the messages' way through libp2p, the kernel and the lab's edge.
  A round of the event loop then takes 0.4 to 0.7 s, and a session needs about a dozen: to dial, to renew and rewire its hops, and to send and pick a token.
- Plans and the roll call still go through the whole table, and so does each input to a waiting session whose client is on time.
- The simulator has no queue of dials.

## What failed on the way

- **One scout in place of the hops' probes.** A hop whose dial had timed out in the heal's rush then waited for its turn as a scout. And suspicions that are not confirmed age out of the outage, so plans went abroad again.
- **Queueing every dial.** Not built. A question that waits in the client's own queue misses its deadline, while a later dial passes it, which is just what proves a hole. So only searches wait, and questions that have hung already.
- **Telling a dial that has hung by its age.** A late loop makes every dial old. The kernel is asked whether it has repeated the SYN.
- **Proving no hole while a cut swamps the client** ([late-proofs.md](late-proofs.md)) was left out, as it hides true holes.

## Wrong guesses on the way

- That the failed dials were the roll call's. Most were dials beside silent connections, and second dials for messages that had joined a first one late.
- That a development build would do for these runs. Its peers fill their four cores.

## The heal belongs to the hops

The clients' core is full from the heal until the last session has resumed, so only less work helps. Counts of each dial by its urgency, and of each question by the line that asks it, showed where the work went.
Of 3,200 connections after one heal, 1,300 were to hops. The rest were to standbys, to holders for the roll call, to holders that were told of starving, and for searches.

| change | why |
| --- | --- |
| A dial has 5 s from its connection for its handshake (`staggered::within`) | The dials that a heal lets through are of all ages, and a late loop needs 3 s for a handshake |
| A hanging dial no longer wakes every 333 ms to look at its socket | 3,000 hung at a time |
| A dial to a far suspect waits in the queue, and a former hop is urgent only in a repair | Nothing is concluded from their taking long |
| A late client that waits leaves its silent standbys alone | They were about half of the hanging dials |
| For 3 s after a heal, or while swamped, it reports no starving, searches for nothing, and dials no unlikely holder (`Shared::awaits_hops`) | Its hops are about to answer all those questions |
| It plans among its own replicas while others are expected back | It would otherwise sit out the 3 s for the standbys that it does not probe |
| It does not send a first hop each token that has already gone round, and picks one of a session's waiting tokens in a turn | A ring runs on in a cut, so 32 tokens a session come at the heal |
| It bridges only from a source that it has heard | Two waits were told `capacity` after 10 s, not 8. Both routes had a hop at home behind one abroad, and a bridge puts that notice off. This cause is inferred |
| While its dials are slow, a holder on its own side must miss for itself, and a witness stays until a later question has been answered | The false `no_holder`: see below |

Release builds on five of 32 virtual cores of a Xeon, whose other 27 were overloaded throughout. Each cell is one run, and these are all the runs with three rivals.

| each adds to the last; seeds 1, 2, 3 | broken promises | median resumes after, s | the last, s |
| --- | --- | --- | --- |
| as above | 0, 1, 1 | 9.2, 9.0, 9.3 | 11.9, 11.2, 12.7 |
| the first three changes, no routine or starving dials after a heal, and tokens that have gone round | 0 | 6.9 | 10.7 |
| standbys left alone, no reports or searches, and plans among its own | 1 | 6.1 | 9.4 |
| *that, with no roll call at all after a heal or while swamped; not kept* | 2, 0 | 5.5, 5.0 | 7.9, 7.7 |
| bridges, near holders and witnesses | 0, 0, 0 | 5.7, 4.2, 5.0 | 8.3, 7.1, 6.9 |
| *that, beside a build: with no roll call after a heal; or without the plans among its own* | 0; 0 | 4.8; 5.7 | 8.9; 8.1 |
| no unlikely holders after a heal | 0, 0, 0 | 4.9, 4.7, 4.9 | 7.8, 6.2, 7.5 |
| **as chosen:** one token in a turn, and the rules for holes only while dials are slow | **0, 0, 0** | **4.8, 5.2, 4.4** | **7.3, 7.5, 5.8** |

The last row was also built with all else that had landed by then. Like runs differ by about a second, so only the first two steps show a gain by themselves. With one rival, the first row's build healed in 7.1 and 6.5 s.

**The false `no_holder`.** In the one that was logged, all four holders at home had been dialed 2.5 s before. The client's timers were 500 ms late, and their mean 85. The notice was due, so those dials counted as missed, and
one that seemed later had been answered. Probably that was no dial: the detector takes a peer for unconnected after 40 s, and the connection may last for 60.

**The first form of that rule hid true holes.** It held for any client whose mean was over 8 ms. In `relay lab fuzz --late --seeds 3122`, thirteen holders in one place die together, which looks like a cut, and the notice has only a moment to spare.

| the rule holds | draws of that seed in which the notice came late |
| --- | --- |
| never: before any of this page; with its first half | 2 of 150; 4 of 150 |
| for any late client | 8 of 40 |
| if either of the last two timers was 125 ms late | 12 of 150 |
| **if their mean was 190 ms late** | 5 of 150 |

`relay lab fuzz --late --seeds 0..3600` now fails 247, 259, 1328 and 3391, as 8abaa720 does, and 1941 and 2292. Those two are verified worlds, and came with witnesses, which were merged meanwhile: without these changes 1941 fails too,
and 2292 fails in 4 of 100 further draws, against 5 with them.

**What failed.** No roll call while swamped left a newcomer with `no_holder` for seconds after a hole had closed (seed 1026), and would put off the notice of a hole that begins at a heal.

**What is left.**

- **It was not enough on machines**, where the scarce thing was [packets, and not CPU](ten-times.md).
- A higher threshold for `is_contended` was not tried. It needs a full machine to itself.
- The margin is small. The last sessions are those with no tokens waiting, which need a whole trip through a rewired chain while the others' backlogs are read.
- A hop is sent about seven specs in a heal, each after a repeat of the revocations that it owes. Each hanging dial holds two or three pings, and all are answered.
- Plans and the roll call still go through the whole table. The roll call's worst loop is gone, and in the heal the whole protocol takes a fifth of the CPU.
- One newcomer in one run, on the first row's build, was neither served nor refused within 30 s. It did not recur, and its cause is not known.
