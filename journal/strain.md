# Nodes that are short of CPU

> **Superseded** by [control-plane.md](control-plane.md), which rebuilt the control plane. File names and `--strategy` keys below are the old ones.
> Commit 30e4102 holds the code that is described and measured here.

**Problem.** The simulator charges nothing for a message or a handshake, and kept every promise. As processes the same
scenarios collapsed and stayed down: two of three runs of the main job (`main-job.md`), and the flash crowd and the
faults on several machines (`hosts.md`). A late node takes healthy peers for dead, and each repair makes it later.

## First: do without what can wait (f213c4d)

A node measures how late its own timers fire (`strain.rs`). With that it suspects less, keeps fewer standbys, and moves
and gossips less. The main job then held. The first version excused any lateness and dropped any standby, which told
holes too late and let long prompts wait over 10 s, so both have bounds (0bce2f2). `overload.toml` still collapsed.

## Second: find out what the storm is made of

I counted messages and dials by kind, and read each process's time in the run queue. The worlds were cut down to fit a
part of a busy machine, and are harsher than the scenarios that they come from. Each row is one run.

| a third of `overload.toml`, on 12 cores | `late_p99_ms` | violations | refused | p50 / `pace_p99` | `pause_p99` |
| --- | --- | --- | --- | --- | --- |
| at 4d647ec | 3,604 | 357 | 76% | 499 / 1,166 | 31 s |
| newcomers wait while their client is behind (5a3371d) | 58 | 40 | 82% | 443 / 697 | 13 s |
| simulated | | 0 | 82% | 451 / 713 | 5.7 s |

**A wrong guess:** that the storm was the roll call, and that `net` needed a bound on its dials. It was the newcomers.
They opened 2,500 hops a second, half with a dial, before the first seek was sent. A bound in `net` cannot tell a
newcomer's dial from a repair's, and so would have made the repairs wait. Nor was the machine full: a process of a hundred
clients gets the scheduler's share of one peer, and spent 80% of its time in line.

So a client that wakes over 20 ms late starts no session (`session/threshold.rs`). The newcomer looks again at ever
longer intervals, and after 16 s (at first 10) is refused as busy. That is the fifth promise, applied to the client's own machine.
The 40 violations that were left all came when two of 252 peers vanished from a full swarm, and waited for room.

| the faults of `partitions.toml` in 115 s, on 8 cores | seeks a second, at most | of them dials | violations |
| --- | --- | --- | --- |
| searches widen by rounds (`session/dials.rs`) | 4,600 | 2,100 | 156 |
| and a strained client calls two holders a block, connected ones first (aa19c02) | 1,700 | 1,000 | 85 |
| and 25 clients to a process, while the host took a tenth of the machine | 3,000 | 1,500 | 310 |

The whole scenario on those cores broke 161 promises at 0bce2f2, and 516 with the first row's code while the other
cores were busy. So the noise is larger than any effect here but that on seeks. Eight cores are 80% busy before the first
fault, and simulated, the longest pause of this world is already 9.2 s. **A machine that is too small still breaks the
promises of time.** `recovery.md` has the scenarios at their real size.

## Third: the ring ran away from its client

The main job in turn with the baseline, at 5a3371d, **collapsed on all three seeds** (`main-job.md`). That machine was slower: the
baseline's tokens cost 36% more CPU than before. Timers ran 12 to 19 s late, which is just 32 tokens: the ring's window. Peers took
what CPU there was, and went on sending rows to clients that could not read them.

So a client that wakes over 8 ms late shuts the window, passes each token on itself, and rests before it does, for up to
60% of the token's time (`session/window.rs`). Its sessions slow down until the machine has room for a repair.

Three eighths of the main job, for 150 s, with the busiest peer vanishing. It needs 10 cores, and was given fewer. Four
runs shared the machine, whose host took up to a quarter of it. Violations are of promises 3 and 4; most runs also refused a few sessions.

| | cores | violations | `late_p99_ms` | `pace_p50` | longest pause |
| --- | --- | --- | --- | --- | --- |
| the ring runs on (4f24433) | 8 | 37, 89, 79 | 209, 524, 655 | 434, 447, 420 | 11, 15, 11 s |
| | 7 | 886 | 4,850 | 566 | 40 s |
| the window shuts at 20 ms | 8 | 27 | 279 | 499 | 13 s |
| | 7 | 153 | 516 | 590 | 13 s |
| the same, with 25 clients to a process | 8; 7 | 82; 583 | 168; 3,604 | 577; 730 | 12; 40 s |
| it shuts at 8 ms and rests; lateness that is usual excuses nobody | 8 | 251 | 1,802 | 637 | 41 s |
| | 7 | 240, 988 | 459, 5,898 | 543, 678 | 36, 41 s |
| **and a client that is behind sends 16 seeks a round, dialed or not** | 8 | **0** | 88 | 549 | 7 s |
| the same, without the rest | 8 | 8 | 250 | 475 | 11 s |
| the same, with peers at `nice 12`: with the brake, and without | 8 | 717, 499 | 1,212, 950 | 2,916, 1,821 | 33, 37 s |

The brake alone looked worse than nothing, because a second loop then ran: sessions that waited asked every holder
again each second, 6,900 seeks a second, over connections that were open and so counted as free.

**A wrong guess, twice:** that the lab should give its clients more of the CPU, by more processes or by `nice`. Both were
worse. A client knows only its own lateness. When the peers are late and it is not, it takes them all for dead, and
opens 2,000 repairs a second. **That loop is not fixed.** It needs most peers to be short of CPU at once, which happens
where they share a machine. Such a peer now keeps newcomers out, but does not tell its clients to be patient.

## Fourth: the flash crowd on 32 cores

On the eleven machines where it had broken 10,605 promises, `overload.toml` now breaks none (`hosts.md`), and keeps 58 cores busy.

It was also run on one machine of 32, whose host took up to a third of it. Its 8,000 tokens a second would take 38
cores, at the main job's 4.7 ms each.

| at | tokens/s in the surge | timers, at worst | violations of promises 3, 4 and 5 |
| --- | --- | --- | --- |
| a94a049 | 1,100 to 2,000 | 5.1 s | stopped after 200 s |
| f0f8276: held newcomers sleep, and look four times | 3,000 to 5,500 | 1.0 s in the surge, 8.1 s after it | **1,979, 1,628, 892** |

The surge itself was borne, with some 70 waits of over 10 s. But 3,700 sessions were let in, and then five rigs vanished. All 609
waits of over a minute were in five of the thirty client processes.

**A wrong guess:** that the machine could carry only 2,000 sessions. With its host taking nothing, the same code carried 3,500 at 9,000
tokens a second, and broke 20 promises, all during the surge. So there were two problems: the crowd's dials, and a machine that
loses half its CPU. I logged each session that had waited 3 s, and counted messages. Each row is one run, of seed 1.

| | the host took, in the surge | newcomers' dials a second | waits of 6 s or more | violations |
| --- | --- | --- | --- | --- |
| f0f8276 | 0 to 1% | 2,000 to 4,900 | 254 | 20 |
| newcomers try in rounds, and go back behind the threshold; fewer questions (the surge only) | 1 to 6% | 800 to 4,100 | 99 | 3 |
| and a client that brakes holds newcomers, the harder the longer | 0 to 4% | 1,200 to 3,000 | 158 | 7 |
| **and more headroom where CPU is short; a repair waits as long as it has searched** (754fcb0, `tail_s = 20`) | 0 to 2% | | 23 | **0** |

- **A newcomer planned anew at each refusal**, and closed hops that it was still dialing. It now hears a round out. That alone
  gained little, since most opens are refusals and cards are too stale to avoid them. A line's length on the card would be as stale.
- **Passing the threshold committed a client to some fifty dials.** One that has been refused eight hops now starts over if its client
  falls behind. Giving up would be cheaper, but newcomers in the main job are refused as many, and must not be turned away.
- **In the third row the waits had moved** from the surge to the five rigs. Their sessions' clients were on time, and were refused ten
  hops in a row by a full swarm, at half a second a try. So a peer that runs late keeps up to 1.9 times the headroom, and 3,420
  sessions were in when the rigs vanished, against 3,600.

The price is refusals where the main job does not fit. At 3744f0e, with `tail_s = 0`, it broke nothing and refused nobody on 23
cores. On 19, of which the host then took up to a third, it refused 14% and broke 51 other promises.

## Fifth: a client that is drowning

Then the host began to take half the machine, for seconds at a time. Timers ran up to 11 s late, and the slack is 1 s at most, so every
hop looked dead, and each dial timed out and was made again. No promise of time can be kept then, but the swarm should not stay down.

So beyond 60 ms of mean lateness a session asks, judges and mends only every 5 s, and keeps no roll. One that waits costs nothing.

| `overload.toml` | at | the host took | timers, p99 | tokens/s | longest pause | violations |
| --- | --- | --- | --- | --- | --- | --- |
| a third of it, on 5 cores | cef64d8 | 0 to 1% | 7.2 s | 437 | 93 s | 2,117 |
| | a draft that never mended while drowning | 2 to 7% | 2.3 s | 836 | 40 s | 564 |
| seed 2, `tail_s = 20`, on 32 | 3744f0e | 22%, at worst 54 | 0.9 s | 2,831 | 33 s | 722 |
| seed 1, on 32 | cef64d8 | 29%, at worst 56 | 7.7 s | 1,677 | 212 s | 16,623 |
| | 11eb400 | 36%, at worst 60 | 3.0 s | 1,344 | 49 s | **3,195** |

The draft would have left a client that is always late stuck for good. In the last two rows promises broke by the 82nd second, before the
surge, so they measure the machine and not the crowd. In the last, throughput was back at 5,100 within 30 s when the host let go.
Every token was exact.

## The fuzzer, with late timers

`relay lab fuzz --late` gives each node spells in which its timers fire 2 to 100 ms late on average. It charges no CPU, so it tests
what the rules say and not whether they relieve a machine. It found `no_holder` told after one call, which had failed on a stale
connection; each holder now gets two.

At 959e60d, 4 of 300,000 seeds failed. In three, a newcomer got in while a drowning client's session had been told `capacity` for 10 s:
it asked every 5.5 s, and its place in a line lasts 4. Such a session now gets in line at once and asks twice as often (276262b), and
**two seeds still fail**. In 3340 the client has asked three holders when a newcomer finds a fourth. In 113659 it says `repairing` of a
race that is called off, since answers reach it over a second late. At cef64d8
one failed (13388), which said `repairing` of a race that was called off. With `--all-promises`, 28 of 5,000 failed there, against
12 with timers on time; those that I read were holes told late.

A longer place in line was not built: it would keep newcomers out for longer after every waiter, on healthy machines too. I first guessed that
an extra turn at the moment of starving was enough. But a turn may fall between two canvasses and ask nobody (231747), so it now forces one.

## Sixth: it was room, and not only CPU

At 11eb400 `overload.toml` broke 94 promises on six slow machines of 8 cores, with waits of up to 21 s, and 10 on 32 quiet cores. In 56 of the
first run's 96 long waits the session had named blocks without room. Room was the cause on the 32 cores, and `loans.md` has the cure.
That it cures the six machines too is only a guess, since they were not run again.

## Seventh: a replay that slowed down each peer that took it

`long-prompts.toml` takes 22 cores: 1,750 tokens a second, at 12.7 ms each. I gave it 14, and two sessions waited 150 and 218 s. They had
some 4,000 positions to replay, and got a new first hop every second. Such a replay takes a busy peer longer than its card says, so the peer
reports that it has slowed; the client drops it; and the replay begins again on the next. I read that from the routes, and a
simulated story then showed the same. Any model whose attention outgrows its nominal cost could do it.

So after three fresh starts in one wait, a slow replay is seen through (959e60d). One run each; all had refusals beyond `refused_max`.

| | | violations | longest wait | tokens/s |
| --- | --- | --- | --- | --- |
| all of it, on 14 cores | 4fbe95b | 58 | 218 s | 575 |
| the same, with `tail_s = 30` | 959e60d | **303** | 42 s | 330 |
| a third of it for 180 s, on 6 cores, side by side | 11eb400 | 14 | 20 s | 245 |
| | 4fbe95b | 13 | 40 s | 230 |
| | 959e60d | 7 | 20 s | 280 |
| | and no move away from such a replay either (left out) | 17 | 23 s | 178 |

The endless waits are gone. Whether the rule costs or gains otherwise, these runs cannot tell: the two worlds point in opposite directions.

## What is left

**A machine with two thirds of the CPU that its load needs still breaks the promises of time and notice.** So did `holes.toml` on 6 cores at
4fbe95b, where three sessions were still told `capacity` 5 s into a hole. A run on 6 at fafe70d broke none, though no change was aimed at that.
`recovery.md` has each scenario on a machine that is large enough.
