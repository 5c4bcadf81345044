# A batch is interrupted only when a step has come

**Decision.** A peer asks its driver to end the running batch at the next block, in two cases. Steps that have just missed the batch gain more by
catching up than the others lose. Or the batch is *backfill*, background work in idle time, and anything else has come. The back end says what a
further call costs, which sets the *stride*: the blocks between two chances to stop. Where that is the whole span, the peer schedules as before.

**Problem.** Of a token's 300 ms in the main job, 53 were spent waiting for batches and in them. A trial that passed blocks one at a time took 26 ms
off `pace_p99`, but woke a peer for every block, and cost a third more CPU.

## How it works

A job names the blocks that a batch is to pass, so catching up and going on together are one batch, and an interruption costs one wake-up.
The simulator computes a batch when its time is up. A process that emulates slow hardware computes at once, as before, and cuts only the charge:
the job keeps what was computed, and pays for the remaining blocks when it is resumed. The parts of a batch cost what the whole would.

## What each lever is worth

All simulated, unless stated. *One region* is `lanternfish.toml` with 32% of its peers, clients and sessions, in one region with a round trip of 22 ms,
and the one busiest peer vanishing. *Tight* is the same with 10%, and phases of 30, 40 and 20 s: one rig's loss there often breaks promises.

| one region, seed 1 | `pace_p50` | `pace_p99` |
| --- | --- | --- |
| before | 294 | 314 |
| catching up alone | 284 | 303 |
| backfill alone, first version | 285 | 306 |
| both, first version | 275 | 291 |
| **both, as chosen** | 274 | 293 |

The main job, with `real_transport`, on seeds 1 and 2. `--strategy interruptions=false` gives the old scheduler.

| | `pace_p50` | `pace_p99` | `pause_p99`, s | near misses |
| --- | --- | --- | --- | --- |
| before | 310, 304 | 351, 340 | 2.4, 2.3 | 1, 1 |
| after | 290, 286 | 333, 315 | 2.8, 2.6 | 1, 0 |

`two-sites.toml` on seeds 1 to 5 had 53 near misses and 8 broken promises before, and 73 and 10 after, the broken ones all on seed 5.

`lan.toml`, seed 1, went from 115 / 129 ms to 92 / 108, its `pause_p99` from 530 to 444 ms, and its longest pause from 0.8 to 1.1 s. But its
`first_token_p99` rose from 3.3 to 6.4 s, and we have not found out why. `two-sites.toml`, seed 1, went from 304 / 325 to 290 / 315, and from 1 near miss to 10.
With the first version, its seeds 1 to 3 had 17 near misses against 11.

**As 700 processes on 32 cores the gain does not show**, and near misses rose from 27, 5 and 7 to 49, 26 and 24 ([the runs](main-job-runs.md#as-processes)). That compares two commits
that differ in other ways too. If `--strategy interruptions=false` brings the slack back, it should become the default.

**CPU.** As 70 processes on a machine with twice as much work as cores, the first version took 8.9, 8.8 and 10.4 ms a token, against 8.2, 8.8 and 10.7 before.
The first pair ran in turn, and the others side by side. These figures are noisy, and the build had no link-time optimisation.

## What failed: backfill that nobody was told of

The first version left backfill out of the load that a peer reports, since it hardly delays a step. It also kept the uplink waiting for the end
of backfill, as for any batch. As processes it broke 0, 2 and 34 promises, against 0, 0 and 1. The simulator showed the same:

| tight, seeds 1 to 20, summed | near misses | broken promises | median `pace_p50` |
| --- | --- | --- | --- |
| before | 120 | 40 | 322 |
| catching up alone | 154 | 62 | 308 |
| backfill alone | 324 | 126 | 318 |
| both | 265 | 102 | 298 |
| and the uplink takes backfill for idle time | 205 | 86 | 302 |
| **and backfill counts in the reported load** | 88 | 33 | 301 |

We chose on those seeds, so they flatter the last row. On seeds 21 to 36 it has 228 near misses against 216, 78 broken promises against 73, and a pace of 303 against 323.
We take the cause to be that clients crowd onto peers that seem to have time, but have not traced it.

## A batch's fixed cost was taken for a hundredth of what it was

A gateway's thousand streams on three peers, with a step of 80 ms and rows that cost 3 µs, left short prompts without a token for a minute. The fixed cost is bounded by that of 128 rows, which
limits a batch's size. The same bounded figure went into the trade between bulk and steps, so a batch of 320 ms took 4 ms of prompts, and its quotes were a hundred times too low. The trade now uses the true cost.

## Losers

One region with phases of 45, 60 and 40 s, on one seed. The first version gave 281 / 299, and nothing moved it beyond the noise, so the derived values stay.

| | `pace_p50` | `pace_p99` |
| --- | --- | --- |
| not counting the steps that will come during the rest of a batch; counting them twice | 281; 283 | 301; 298 |
| catching up more eagerly, with a waiting job counted as 0.6 | 281 | 300 |
| backfill in batches of 40% of the size | 284 | 300 |
| backfill overdue after 1.5 s, not 0.5 | 280 | 302 |
| and gathering twice as much for twice as long | 281 | 301 |
| prompts weighted 20, not 8 | 283 | 300 |

A stride between one block and the whole span is unit-tested, but has not been measured: no back end needs one yet.

## Not where peers wait for a core

As 700 processes the machine is saturated, and each interruption is one more wake-up. `--strategy interruptions=false` gave the best of six single runs there, and the worst of a later two, on a
host whose own noise was larger than the difference. Interruptions had shown no gain there before either. So a peer whose timers are over 0.6 ms late makes none. That rests more on this reasoning than on those runs.
