# A cut must not swamp the clients that wait for its heal

**Decision.** A client's dials that no hop waits for pass through one queue for each event loop (`net/src/transport/turns.rs`). A late client searches less often, plans within its side of a cut, and dials nobody on
speculation while it is swamped. It takes no sample of misses for a holder that it is connected to. Its waiting sessions look for the reason of their wait only when that is due, and not at each input.
**The heal is more than twice as quick, and still misses its target** of 8 s with no promise broken.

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

## On machines

Not run. The question would be whether 2,100 peers keep their promises when calm, and then through a loss of power and a cut. While five cores still break some in the cut, more machines would only show the same.

## What is left

- **The heal is bound by the clients' CPU.** In one of 7.8 s they made about 2,050 connections for 115 sessions, where their 86 clients' hops need some 700. They began 800 new dials for pings in the first 4 s.
  In a profile of an earlier variant's heal, dials and handshakes took 31% of the CPU, the protocol 26%, and Kademlia 6%. The rest was mostly the messages' way through libp2p, the kernel and the lab's edge.
  A round of the event loop then takes 0.4 to 0.7 s, and a session needs about a dozen: to dial, to renew and rewire its hops, and to send and pick a token.
- Plans and the roll call still go through the whole table, and so does each input to a waiting session whose client is on time.
- The simulator has no queue of dials.

## What failed

- **One scout in place of the hops' probes.** A hop whose dial had timed out in the heal's rush then waited for its turn as a scout. And suspicions that are not confirmed age out of the outage, so plans went abroad again.
- **Queueing every dial.** Not built. A question that waits in the client's own queue misses its deadline, while a later dial passes it, which is just what proves a hole. So only searches wait, and questions that have hung already.
- **Telling a dial that has hung by its age.** A late loop makes every dial old. The kernel is asked whether it has repeated the SYN.
- **Proving no hole while a cut swamps the client** ([late-proofs.md](late-proofs.md)) was left out, as it hides true holes.

## Wrong guesses

- That the failed dials were the roll call's. Most were dials beside silent connections, and second dials for messages that had joined a first one late.
- That a development build would do for these runs. Its peers fill their four cores.
