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

`region-cut.toml` at bd9aa11, in four sites with 120 cores and 100 clients to a process, as in [heal](heal.md). Asia was really cut off for 30 s.

| seed | `heal_max` | broken promises | timers late, p99 |
| --- | --- | --- | --- |
| 1 | 10.4 s | 388: 156 long waits, 206 false `no_holder`, 26 overtaken | 172 ms |
| 2 | 7.7 s | 311: 139 long waits, 172 false `no_holder` | 152 ms |

The heal used to take 29 to 45 s. The promises are still broken, nearly all during the cut: Asia's sessions are told `no_holder` 5 s into it, and that time is not excused as `capacity` would be.
The four mistakes above were mended after these runs, which have not been repeated. `two-sites.toml` on real links with 0.3% loss broke no promise, in one run, on kernels whose default was BBR.
