# A late client must not make itself later

**Decision.** A client learns whether every block has a holder from the answers that its waiting sessions get anyway. It dials other holders only for
blocks that nobody answers for, and within one budget for all its questions. A client whose timers fire late opens its rings and rests after each token.

## The problem

As 700 processes on a machine just short of CPU, dc66259 broke 136, 0 and 192 promises. To say `no_holder` truthfully, each waiting session dialled holders of all blocks until
each block had answered. A late client missed its deadlines, so more sessions waited, so it dialled more, and a dial costs a handshake at both ends.
`scenarios/shared-cores.toml` shows the same in the simulator, where many clients share one core.

## Options

Broken promises in `shared-cores.toml`, by `relay lab run scenarios/shared-cores.toml --simulate --set seed=N`:

| | seeds 1, 2, 3 |
| --- | --- |
| dc66259 | 49, 50, 53 |
| passive evidence, a budget and the brake | 0, 0, 0 |

- **Never say `no_holder` unless the table shows a hole.** That costs no message, but adverts outlive their peers by up to two minutes, and the notice is promised in 5 s.
- **Only budget the dials.** A client that is out of budget then reports holes that are not there. So a client that was late or rationed says `no_holder` only when every
  holder of some block has had its chance, and otherwise goes on saying `repairing`.
- **Passive evidence alone** ends the storm, and leaves the client as full as before: sessions go as fast as they are let, so a repair finds no CPU. Shedding standbys and refusing
  newcomers free too little. Hence the brake. It has to open the ring, or the ring runs 32 tokens ahead whatever the client does. It costs pace where it bites: `pace_p99` is 530 to 700 ms in that scenario.

## How hard to brake

The first brake began at 4 ms of lag, rested every session in proportion to its own pace, and stood beside a rule that refused newcomers at about 14 ms. So it refused sessions
at a lag that the brake was built to hold. And a client with one session has only a few timers to judge by, so where all nodes share their cores it braked on chance:
as 700 processes the slowest 1% were 30 to 40% slower than the median, where 30e4102's were 10% slower. `shared-cores.toml`, means of seeds 5 to 12:

| begins, halves the pace at, in ms | `pace_p99`, ms | near misses | seeds with a wait over 10 s |
| --- | --- | --- | --- |
| 4, 16 | 709 | 36 | 8, 11 |
| 8, 24 | 555 | 39 | 8, 10 |
| **8, 24, and a session that is slower than the swarm's rests less** | 534 | 39 | 8, 10, 11 |

All three refuse only at 56 ms. On seeds 1 to 5 the old rule refused too many on three. No brake at all gave 483 ms on two seeds, and a long wait on one. Leaving the ring closed for any rest shorter than
the trip that it saves gave 487 ms on four, but refusals on two of them.

**The brake is not what breaks seeds 8, 10 and 11.** After a rig is lost, a core that has one or two large clients on it stays saturated for 6 to 10 s. A poll costs 22 messages, so a session that waits costs nearly
as much as one that runs. Its timers are then over 300 ms late, all of that is excused, and a dead peer is suspected only after 8 to 12 s. Allowing such lateness once instead of twice, and a connected peer three turns of
the event loop instead of eight, gave 8 and 10 long waits on seeds 8 and 10, against 22 and 6, but of up to 19 s against 12. It was not kept. Untried: polls that ask only the hop at which the step is stuck.

## A link that flaps

A lack of proof counts as a hole that moves. But across a link that flaps, each new witness is lost in turn, while holders at home are there all the time. That was every false
`no_holder` in a shortened `flapping.toml`. While some holder of the blocks lies among silent peers, a hole is now reported only if a block's holders have all had their chance.
The same rule took two everyday failures, 3 s apart, for a hole in `partitions.toml`. One miss among eight or more likely holders no longer counts as a doubt.

## What failed, and wrong guesses

- The first version used the failure detector's deadline to say that a holder had had its chance. That deadline allows for the slowest answers, and notices came late. A holder has now missed
  when it owes an answer that would usually have come.
- The suspects of a cut were taken to include peers whose connections were reset. A reset shows a live path, and a crash of neighbours then kept sessions from the holders that were left.
- With the timer gone, a verified session that lacked a witness flapped between `capacity` and `repairing`: 42 of 4,000 fuzzer seeds failed. A lack of witnesses now counts as a shortage.
- A lack of proof was taken for a hole whenever the client had been free to ask. In the main job a newcomer that one rig after another refused had no proof either, and was told `no_holder`. Some holder must now have missed a question.
- A verified session that lacked a witness did not keep newcomers out, since it lacks a peer and not room. But when a holder came, a newcomer got it first.
- A refusal vouched only for the blocks that had been asked for, so each plan that split a span another way began a new presence. A client that was refused again and again stayed in `no_holder` for 7 s after the hole had closed.
- Silent holders were probed at random, or the nearest first. With thirty suspects and four dials a second, one that had come back could be passed over for 16 s. They now take turns.
- Eight missed answers made a block silent although a few holders on the client's own side of a cut still owed theirs.
- In a cut, peers moved to other blocks and evicted sessions that could not migrate. A peer with stalled sessions now moves only to close a hole.

## On real machines

`region-cut.toml` on 18 virtual machines in four sites, with 120 cores and 100 clients to a process, as in [heal](heal.md) and [docs/HOSTS.md](../docs/HOSTS.md). Asia was really cut off for 30 s.
**The cut itself now breaks no promise, but its heal did in both of the last runs.** These are all the runs that were completed. The machines differ from run to run, by up to a factor of two in speed.

| build | seed | MTU | broken promises | `heal_max`, s | timers late, p99, ms |
| --- | --- | --- | --- | --- | --- |
| bd9aa11 | 1 | 60,000 | 388: 156 long waits, 206 false `no_holder`, 26 overtaken | 10.4 | 172 |
| | 2 | 60,000 | 311: 139 long waits, 172 false `no_holder` | 7.7 | 152 |
| 231ee07* | 1 | 60,000 | 192: 85 long waits, 107 false `no_holder` | 6.3 | 160 |
| 88073b3 with the first two changes below* | 1 | 60,000 | 0 | 5.4 | 62 |
| the same, and a late client rests between plans* | 1 | 60,000 | 2: a false `no_holder`, and its long wait | 6.8 | 19 |
| 0bf226e with the first three* | 2 | 1,500 | 0 | 7.2 | 82 |
| **0e9f3e2** | 1 | 1,500 | **55**: 44 false `no_holder`, 7 false `repairing`, 3 overtaken, 1 long wait | **16.4** | 80 |
| | 2 | 1,500 | **172**: 101 false `no_holder`, 32 long waits, 19 false `repairing`, 20 overtaken | **25.6** | 102 |

\* With counters built in, and a tail of 10 or 70 s instead of 120.

| what the traces showed | change |
| --- | --- |
| A client whose chain is abroad has poor coordinates, and asks far holders first. Eight of them missed, which made the block silent although Asia had eight more. All 85 long waits contained such a notice, since its time is not excused. | Misses stand only for holders of their own region, and each region is asked early. |
| Asia's clients filled their eight cores for 15 s. We had blamed handshakes, but about half of it was the planner: each of 6,000 refusals a second brought a plan of 0.8 ms, among 700 peers of which 600 were behind the cut. The simulator charges no such time, which is why it never showed this. | A search leaves out peers behind a cut unless some block needs them. |
| At 55 to 110 ms of lag a dial took longer than a holder was given, so up to twelve live holders had "missed". | A dial is allowed sixteen times the lag, and in a cut all holders on the client's side are heard out. |
| Each session of a herd had one holder that had missed, so it pinged all twenty and read the DHT. | Where eight holders are left, that takes a second miss. In the job below it nearly halved the new connections after a loss. |

Waiting is still not cheap: with the cheaper plans, Asia's 500 sessions drew up to 18,000 refusals a second. Half or more of their dials are for new replicas, which no budget covers.

**We do not know why the heal failed at 0e9f3e2.** Every false `no_holder` came 3 to 21 s after it. Asia's client machine was about 90% busy then, and retransmitted 15 to 18% of its segments, against 2% in the run
of 0bf226e. Its packets went through a tunnel that shares its cores, so it may have been dropping them itself. But some forty commits to the protocol and the transport also lie between those builds. The next step is to run both side by side, on the same machines.
Three of those commits are suspect. An answer that a cut has held up for over 5 s no longer shows its peer to be there. A refused repair says at once that it starves, and no budget covers
the dials for that, of which there were already 700 a second at the heal. And the gentler brake lets migrations begin sooner.

## The whole swarm on a few cores

A quarter of the main job as processes, with each run on a virtual machine of its own. The busiest peer vanishes at 80 s, and with it a hop of 150 to 230 of the 500 sessions.

```sh
taskset -c 0-4 relay lab run scenarios/lanternfish.toml --out run --settle-s 25 --set seed=601 \
  --set peers.0.count=26 --set peers.1.count=105 --set peers.2.count=44 --set clients.0.count=8 --set clients.1.count=742 \
  --set load.open_sessions=500 --set warmup_s=60 --set measure_s=50 --set tail_s=15 --set events.0.at_s=80 --set events.0.who.busiest=1
```

| 0e9f3e2, fresh seeds | 601 | 602 | 603 | 604 | 605 | 606 | 607 | 608 | 609 | 610 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **five cores:** broken promises, refusals aside | 0 | 0 | 0 | 0 | 0 | 0 | **9** | 0 | 0 | 0 |
| refused, %; the limit is 0.1 | 0 | 0 | 0 | 0 | 0 | 0 | **5** | 0 | 0 | 0 |
| `pace_p99`, ms | 636 | 590 | 580 | 1,161 | 659 | 577 | 1,528 | 494 | 971 | 560 |
| CPU a token, ms | 4.4 | 6.1 | 5.2 | 6.9 | 6.3 | 5.6 | 7.3 | 5.0 | 7.8 | 5.3 |
| **four cores:** broken promises, refusals aside | 0 | **19** | 0 | **87** | 0 | 0 | **12** | 0 | 0 | 0 |
| refused, % | 2 | 23 | 0 | 69 | 0 | 0 | 27 | 0 | 35 | 0 |
| `pace_p99`, ms | 1,300 | 1,933 | 532 | 7,333 | 559 | 971 | 1,650 | 589 | 2,169 | 713 |
| CPU a token, ms | 6.8 | 9.8 | 4.9 | 19.0 | 5.5 | 7.0 | 9.6 | 4.4 | 12.5 | 4.6 |

What broke were waits of up to 26 s, and on four cores 19 late notices. CPU a token shows how slow each machine was, though overload raises it too. **On the slower machines, four cores still break more than the limit on refusals.**

**Standbys were cold when they were needed.** A peer stopped computing its standbys at 0.6 ms of lag, to spare its CPU. At the loss about half of the herd then had a standby with no rows, and all replayed at once.
Peers now go on until 8 ms. On five cores, seeds 501 to 508, at 3f8aa6c; the last row and the second round of "never" are at c840bda:

| a peer stops computing standbys | runs with a wait over 10 s | near misses |
| --- | --- | --- |
| at 0.6 ms | 3 of 8 | 570 |
| at 0.6 ms, but they are asked for, accepted and fed however late a node is | 4 of 8 | 542 |
| never | 1 of 16 | 109 and 191, in two rounds |
| **at 8 ms** | 1 of 8 | 93 |

With CPU to spare, never stopping cost little. On eight cores, with the same four machines and seeds both ways, `pace_p99` went from 440 to 458 ms, and near misses from 91 to 8.
