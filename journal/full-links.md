# Clients must not keep their own link full

**Decision.** A process's clients share one congestion control (`net/src/transport/congestion.rs`). While their link loses packets, their dials are paced, hops first, and those that hang are ended and queued again.
While a question then waits for its dial, each client rests between its turns, for up to 750 ms. So it is late, and knows it. All that a client does when it is [short of CPU](swamped-heals.md) now happens behind a full link too,
and the protocol did not change.

## The problem

[2,100 peers on machines collapsed while calm](ten-times.md). On five cores, 170 sessions' clients in two processes need about 3,300 packets a second, their link carries 4,000, and it is cut for 3 s.

```sh
scripts/cut-region.py target/release/relay journal/ten-times.toml --out run --cut asia=25..28 --settle-s 20 --packets-per-s 4000 -- --hashed --set seed=1
```

| packets offered a second, by nftables' and TCP's counters | calm | 30 s after the heal |
| --- | --- | --- |
| first SYNs | 40 | 1,470 |
| repeated SYNs | 0 | 3,380 |
| new data: handshakes, pings, polls and specs | 1,370 | 2,800 |
| data sent again | 0 | 7,400 |
| bare acknowledgements | 1,790 | 5,870 |
| resets and FINs | 120 | 1,160 |
| all | 3,330 | 22,100 |

Only a fifth are SYNs. Some 4,400 open connections each repeat a question or a handshake once a second, and acknowledge the answers that peers repeat. Unsent backlogs were not counted.

## The signal

A repeated SYN does not tell a full link from a cut, and at a heal every dial that comes through has repeated its SYN. So the signal is the share of a connection's segments that were sent again **between two times at which it heard
the other side**, at most 1.5 s apart. A cut gives no such sample. In the cuts of [swamped-heals.md](swamped-heals.md) no dial was ever paced.

The link is full if the mean sample is over 8%, without the worst quarter of the addresses, for three periods of 250 ms in a row. The rate then halves once a second, down to 40 dials, and grows by 30% in each period with room.
It is a rate and no window, since dials to dead peers would hold a window's places for 5 s. A burst of 64 is always free, so a lone client on a bad link does not wait, and so does not rest.

## Options

Release builds on five of 32 virtual cores, whose other 27 were overloaded. Seed 1, and one run each. Like runs differ by a factor of two in broken promises, so only pacing and rests show a gain by themselves.
Putting hops first shows none. The later rows' runs ended 22 s after the heal.
The branch `full-links-levers` has switches for most.

| | packets offered a second, 17 to 22 s after the heal | broken promises | the last session resumes after, s |
| --- | --- | --- | --- |
| as it was | 21,400 | 476 | never |
| paced dials alone | 6,400 | 353 | never |
| rests alone, whenever the link is full and a question dials | 7,600 | 135 | over 22 |
| paced dials, and rests of 400 ms | 3,800 | 111 | 21 |
| that, and hanging dials queued again; two builds | 3,900; 2,600 | 55; 85 | 18; 18 |
| *that, with handshakes under way ended too unless to hops, and a higher rate; not kept* | 3,000 | 83 | 19 |
| *that, with TCP backing off to 4 s on connections to others than hops; not kept* | 4,300 | 89 | 20 |
| rests of about 800 ms, and a higher rate | 3,200 | 50 | 21 |
| *that, with one line for all dials; not kept* | 3,600 | 45 | over 22 |

**Neither pacing nor rests drain the link alone.** With 40 dials a second, waiting sessions' polls and pings on 1,900 connections kept the loss at 25%. It takes the rests to make clients ask less, and to brake their sessions.
Their length is what keeps a dial that waited from proving a hole: a client that is so late counts as deaf. With the link at three quarters of their need and no cut, rests of 400, 600 and 800 ms gave 4, 3 and 0 false `no_holder`.

## The result

| seeds 1, 2, 3 | as it was; seed 1 | with every loss counted at once | **as chosen** |
| --- | --- | --- | --- |
| broken promises | 476 | 23, 16, 25 | **92, 117, 116** |
| the last session resumes after, s | never | 21, 21, 21 | **21, 21, 19** |
| packets a second, 27 to 32 s after the heal | 22,100 | 2,710, 2,130, 2,300 | 2,790, 2,790, 2,720 |
| broken with 2,500 packets a second and a cut of 50 ms; seed 1 | 405 | 1 | **10** |

The middle column's first three rows were run while the host made the clients late anyway, which helps them. On time, a like build broke 50, and that build gave its last row. So waiting for three periods costs something here, and was chosen for machines:
[there](ten-times.md#thirty-machines-again) the first form took three sick peers' machines for the clients' own links, and rested clients just when they had repairs to make. With one machine of six throttled, the chosen form paces nothing.

The cut of [swamped-heals.md](swamped-heals.md), with three rivals and the middle column's build, broke 0, 2 and 0 promises, and healed in 7.4, 3.9 and 6.8 s. Seed 2's two are one session's
[false notice](bugs/notices-a-late-client-misjudges-a-cut.md) and its wait. The build from before this page has a like pair on that seed.
The chosen build broke 0, 0 and **16**, and healed in 6.5, 7.3 and **10.0 s**. The 16 are waits with no notice. Other tests shared the five cores in the last two runs, and the peers' timers were 11 to 13 ms late, not 2.
That is the likely cause, since no dial was paced, but seed 3 was not repeated on free cores.

## As one gateway meets it

A check that shared no code with this ran two gateways side by side in 25 swarms of 12 to 180 real peers, one with the control (c47a6c3f) and one without (33d81159). Their links lost 5% to 30% of their packets, were thin, or were cut.
None of 3,418 answers differed from the reference. Pacing ended within 5 s of a link's recovery, and a gateway of one swarm never rested. Most worlds gave as many tokens or more. These were worse, and the builds also differ in their witnesses:

| world | without | with |
| --- | --- | --- |
| 30% loss and a hole, six runs: sessions that took over 10 s to resume. Both builds swing widely, and neither rested | 11 of 116 | 21 of 113 |
| nine swarms at 20% loss, of which eight vanish in a cut: the ninth's tokens. It rested for the others' dials | 870 | 789 |
| nine swarms at 20% loss, with cuts of 3 s: `no_holder` notices | 0 | 14 |
| nine swarms on 800 kbit/s, with a cut: false `no_holder` notices | 270 | 392 |

It does not help a lone gateway on 400 kbit/s. With 180 peers at 20% loss, pacing began only after 43 s.

## What is left

- **The link recovers, and promises are still broken on the way.** For 8 s after the heal it is full of what 4,000 connections were asked in the cut, and two fifths of them end. Then the hops have to be dialed again.
- **[Peers do the same to their link](bugs/net-peers-keep-their-link-full.md)**, and have no such control.
- Only Linux tells what a socket has sent again. Elsewhere nothing is paced.
- Processes that share a link do not share a rate, so a hundred gateways behind one router may still dial 4,000 times a second. That was not run.
- A link that loses over 8% for another reason counts as full, and so do peers at more than a quarter of the addresses that drop packets on purpose. A busy gateway is then slowed.
- The simulator has none of this.

## Wrong guesses

- That the storm was mostly SYNs, and that a window for dials would end it.
- That the connections to others than hops were worth backing off. It spared a quarter of the repeats, and no session resumed sooner.
- That loss on many connections must be one's own. A client dials a sick machine far more often than a sound one, so that machine gives far more than its share of the samples.
