# A gate in CI that only tightens

**Decision.** CI simulates the scenarios at their full size, with `scripts/gate`, and holds each single run to a list of known breakers that may only
shrink. [docs/LAB.md](../docs/LAB.md) has the rules.

## The problem

While the control plane was rebuilt, six scenarios went from keeping every promise to breaking some ([gate.md](gate.md)), and the main job collapsed as
processes. CI stayed green, since it simulated only `smoke` and `return`. The score gate costs 45 core-hours, and compares medians, so it passed a run that
was forged to show 1,009 broken promises. Its record could also be rewritten at will, and was.

| judge | fails by chance | misses | |
| --- | --- | --- | --- |
| medians of five seeds | seldom | any harm to two seeds of five | stays, as `--full` |
| no run may break anything | always: 16 scenarios break some today | nothing | |
| each run against its own last count | often: `herd` broke 5 to 31 on five seeds, and `liars`' seed 1 went from 4 to 0 with a change of notices | little | |
| **each run against twice the scenario's worst plus 10; ten further seeds for an unlisted one** | seldom | a doubling in a listed scenario | chosen |

The gate is a script, and not part of `relay`, so that it can judge any binary (`--relay`), and needs git. It reads the records' history from git, since
a file cannot vouch for itself. It judges only the records as they stand, so that a loosening which was taken back does not fail CI for ever.
A new scenario may be listed only in the commit that adds it. Otherwise one that had been clean for months would still count as new.

## The first records

They are of the protocol at dc66259. A count is the most that one run broke, false routes included. Those in brackets were not run again, and come from
[scores.jsonl](scores.jsonl), which is of 1348dec, two changes to notices earlier. Those changes reshuffle a large run, so they are samples of nearly the same protocol.

| scenario | with `real_transport`, from seed 1 on | without | listed at |
| --- | --- | --- | --- |
| `smoke`, `return`, `real-links`, `lan`, `cpus`, `documents`, `friends` | 0 on five seeds | 0 on five seeds | |
| `partitions` | 0 on five seeds | (0 on five seeds) | |
| `lossy` | 18, 12, 4, 3, 16 | | 18 |
| `shared-cores` | 49, 50, 53, 136, 62 | | 136 |
| `region-cut-shared-cores` | 300 | | 300 |
| `flapping` | 360 | not run | 360 |
| `lanternfish` | (0, 0, 3, 0, 0); 1 with gossip off | (0 on five seeds) | 3 |
| `chats` | (116) | (49) | 116 |
| `overload` | (106) | (49) | 106 |
| `herd` | (9, 5, 24, 5, 31) | (1, 0, 4, 0, 18) | 31 |
| `liars` | 0 (4, 7, 15, 3, 0) | (4, 0, 0, 0, 0) | 15 |
| `two-sites` | 0 (0, 0, 0, 0, 14) | (0 on five seeds) | 14 |
| `hostile` | 5 (4, 6, 1, 1, 4) | (0, 3, 0, 1, 1) | 6 |
| `stragglers` | (0, 0, 0, 2, 0) | (0 on five seeds) | 2 |
| `region-cut` | (0, 0, 0, 0, 2) | (1, 1, 0, 0, 0) | 2 |
| `holes` | 0 (0 on five seeds) | (0, 1, 0, 0, 0) | 1 |
| `long-prompts` | 0 (0, 1, 0, 0, 0) | (0 on five seeds) | 1 |

`region-cut-sharded` is listed at 83, from one earlier run at dc66259. `soak` and `lanternfish-10x` were not run, and are not listed.
No run had an unfounded wait, of 1,042 that were excused.

The main job's 343.8 ms is the mean of (347.8, 331.1, 329.1) and 367.2 with gossip off. The costs were measured on a machine with a load of 90 on 32 cores, so they
are noisy. Those of `chats`, `overload`, `herd`, `stragglers`, `region-cut` and the three that the gate leaves out are estimates from their sizes.

## Planted faults

Each was planted in the protocol of dc66259, and only the jobs in the table were run.

| fault | jobs | the gate |
| --- | --- | --- |
| no standbys (`--strategy standbys=false` in every run) | `lan:real` | fails: 16, 32, 30, 23 and 35 broken promises, where there were none |
| every deadline of the failure detector ten times as long | `smoke` | fails: a mean `pause_p99` of 3,432 ms, against 1,016 |
| `herd` taken off the list, and put back | none | fails at once, whether or not that has been committed |

**At first the slow detector passed.** The guess had been that it would break promises. But a deadline is a few round trips, so ten of them still leave time
within 10 s. In 63 runs of ten small and middling scenarios it broke one promise, and ten further seeds made that a warning. `partitions` went from 195 near misses
to 336. The large scenarios might have caught it, but were not run. So the gate holds a second mean, that of `smoke`'s pauses, which costs ten seconds of CPU.
Its ten runs range from 0.5 to 1.5 s, so their mean will not double by chance.

## Slack

`unfounded_waits` needs the lab's own account of what was short, so the simulator writes a `shortage` line each second. It does so only where
`capacity_stalls` is true, since nothing else is ever excused, and the other histories stay as they were.

The lab sees a peer's KV caches but not whose they are. It could have asked the peer which are only retained, but that is the word of the software under
test. So when a session ends, the caches of its length on the peers of its last route count as free until they grow. A retained standby counts as used,
which can hide an unfounded wait, but not invent one.

## Shared cores

Shards run at once, so `clients_per_core` gives the clients of one region and shard one queue, as fast as their shares of a core together.
A client measures its lag when it first sees that a timer is due. In a plain queue it sees that at its next message, and finds itself hardly late
however long the queue is. A trial told the client the queue's length through a side door in the protocol. Now what arrives after a timer has fallen due waits
for that timer's turn, and the protocol is told nothing.

| `shared-cores.toml`, seeds 1 to 3 | broken promises | refused, % | `pace_p99`, ms |
| --- | --- | --- | --- |
| the protocol of dc66259 | 49, 50, 53 | 11, 5, 13 | 610, 547, 863 |
| with a trial of passive coverage, budgets and a brake | 0, 1, 0 | 0, 0, 0 | 559, 566, 587 |
| as processes on five cores, on seeds 104 to 106: dc66259 | 0, 186, 163 | 0, 17, 22 | 491, 880, 919 |
| and the trial | 0, 0, 1 | 0, 0, 0 | 551, 625, 550 |

`region-cut-shared-cores.toml` breaks 300 promises on seed 1: 185 false `no_holder` notices and 115 long waits. As processes on six cores a cut broke 185 to 324.
**But its `heal_max` is 10.0 s, where real machines took 29 to 45 s**, and where a trial in which clients could not see the queue took 43.5 s.
One shorter run with 200 clients a core and the cut at 65 s broke 96 and healed in 3.0 s, so a larger value is not the obvious cure. The simulator does not yet reproduce that slow heal.

At first the check of routes flagged four sessions on seed 2. It had not allowed for tokens that wait seconds for their client's core.
It now allows twice the run's longest queue, so with shared cores a false route must last longer to be seen.

## Later records

`lossy` left the list at b4a7a10, where seeds 1 to 10 and 101 to 110 were clean. At 75f3700 `shared-cores` and `two-sites` each broke promises on one seed of ten, so they stay.
The gate has since come to hold [each kind](bugs/ci-any-kind-in-place-of-another.md), [the share that is refused](bugs/ci-refusals-count-as-one.md) and
[unfounded waits](bugs/ci-unfounded-waits-failed-nothing.md), and [a fix may cost pace](bugs/ci-no-fix-could-cost-pace.md).
A listed scenario may now break [five more than its record](bugs/ci-a-count-could-double-in-silence.md), and no longer twice as many.
