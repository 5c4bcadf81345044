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

At first the check of routes flagged four sessions on seed 2. It had not allowed for tokens that wait seconds for their client's core.
It now allows twice the run's longest queue, so with shared cores a false route must last longer to be seen.
