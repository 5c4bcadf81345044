# Nodes that are short of CPU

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

## What is left: the flash crowd on 32 cores

On the eleven machines where it had broken 10,605 promises, `overload.toml` now breaks none (`hosts.md`), and keeps 58 cores busy.

It was also run on one machine of 32, whose host took up to a third of it. Its 8,000 tokens a second would take 38
cores, at the main job's 4.7 ms each.

| at | tokens/s in the surge | timers, at worst | violations of promises 3, 4 and 5 |
| --- | --- | --- | --- |
| a94a049 | 1,100 to 2,000 | 5.1 s | stopped after 200 s |
| f0f8276: held newcomers sleep, and look four times | 3,000 to 5,500 | 1.0 s in the surge, 8.1 s after it | **1,979, 1,628, 892** |

The surge itself is now borne, with some 70 waits of over 10 s. But the brake makes room for newcomers, so 3,700 sessions
are let in where the machine can carry 2,000, and then five rigs vanish. All 609 waits of over a minute were in five of the
thirty client processes. I read that as a third loop: a stalled session's questions go by the clock and not by its tokens, so
the brake does not slow them, and 130 such sessions fill a process's share of the CPU. Two things to try: ask a hop that
has answered far less often while behind; and hold newcomers as soon as the brake is on, at the price of refusals in the
main job on a slow machine.
