# One budget for each uplink

**Decision.** A peer keeps one account of its uplink (`server/uplink_budget.rs`): what its steady streams claim, what it has really sent, and what it owes to copies.
Admission and quotes read the claims. Routes pay a toll for the rest, and drafts a price. The rows that keep a copy current go before all bulk, once it lacks 16.

## The problem

[Copies](copies.md) went last, and nothing showed when they starved. So the lab first got a score, `copied_share`: the hops whose inputs another running peer really has.
It was 89% in one region of the main job at a sixth of its size, 81% there with rows of 24 kB, 80% in the small `chats`, and 68% in the small `overload`. Most of the rest were filling.

A sample of every uplink in those runs showed three causes.

- **Links stood idle while they were in debt.** Background rows went only when a batch had just ended or a timer had fired, and any message in between cancelled that timer. In the small `overload` two thirds of
  the copies that were behind had a source that was 70 to 85% busy, and few were held back by their readers.
- **Steps are only half of a link's load.** Rigs were 49% busy in the median, where their steady streams took 24%. Prompts and the first fill of their copies take the rest. Migrations and repairs were under 3% of all rows.
- **There were four estimates, and none knew of debts.** Admission counted readers without packet headers, the client took two streams for each step where a rig has 2.7,
  the reserve for replays used the measured share, and standbys had a rule of their own.

## The design

| who asks | reads |
| --- | --- |
| admission, quotes, the reserve for replays, a client's prediction of a replay | the *claims*: one row a step on each stream, with headers. Drafts are left out, so they get nobody refused |
| a new chain, a migration, a standby | a *toll* on each row: the rows that wait in a queue as busy as that link, ρ²/(1−ρ). ρ is what was really sent, plus the debt spread over 10 s |
| a draft | the steps that it would delay, and each repair, prompt and filling copy that waits for the link |

A failover pays no toll, and a session does not leave a peer for its debts, since that would only add its history to another's. Rows that a slow reader holds back are no debt, or a stranger could make any link look full.

## What each part gains

Simulated with the real transport. *Thin* is one region of the main job with 58 peers, 48 blocks, 190 sessions and rigs of 250 Mbit/s, seeds 1 to 5. Waits are totals, and the rest are means.

| in *thin*, each row adding to the last | copied, % | filling, % | waits over 2 s | `pause_p99`, s | pace p50 / p99, ms | first token p50 / p99, s |
| --- | --- | --- | --- | --- | --- | --- |
| before | 82.9 | 12.7 | 65 | 2.7 | 161 / 184 | 0.8 / 3.8 |
| background rows go in any gap | 86.7 | 9.6 | 21 | 1.3 | 159 / 185 | 0.8 / 4.1 |
| a current copy's rows go first | 89.0 | 7.8 | 13 | 1.0 | 160 / 189 | 1.0 / 4.2 |
| the toll, up to ρ = 0.9 | 90.1 | 6.4 | 7 | 1.1 | 160 / 184 | 1.0 / 4.2 |

**Only the shares can be compared with the first row.** Two more figures in a load redraw where peers settle, and that moves the waits more than any design did: the old design had 28 on another draw, and the new one 43.
Rows of one table that follow each other, after the first, have the same draw.

| the toll's limit | *thin*: copied, % | waits over 2 s | `pace_p99` | with drafts and rigs of 500 Mbit/s: copied, % | waits over 2 s | `pace_p99` |
| --- | --- | --- | --- | --- | --- | --- |
| no toll | 87.9 | 80 | 231 | 76.3 | 107 | 148 |
| ρ = 0.9 | 88.4 | 43 | 194 | 80.8 | 139 | 162 |
| ρ = 0.97 | 90.8 | 37 | 207 | 83.0 | 36 | 133 |

The limit is 0.95, between the two. In the first row, *thin* had the 30% of the next table, and drafts did not pay for filling copies. In the others each such copy counted as one step. Counting each as eight, like a prompt, took the last row to 87.9% and 17 waits, for a pace of 116 / 146 where it was 101 / 133.

These runs sent a copy first whenever it lacked at most 32 rows. That also let new copies of short prompts pass prompts: in `smoke` a hundred times slower, the median first token took 17 s for 13.3.
So only a copy that has been current goes first, and only once it lacks 16 rows, which brought that back to 13.7. The same world showed that a debt's term must grow with the pace. And a link that is
full of fills no longer counts as full when a wait is named, or a cut between peers is looked for.
A newcomer's first chain was then still turned down too often there, on one seed in five. Its estimate now knows that copies let a prompt pass for eight tokens' time, and no session of those five seeds is refused.

## The final design, on seeds that were not used for tuning

*Half* is *thin* with the main job's own rigs of 500 Mbit/s. The two sides have different draws. Their other code differs by a few unrelated commits.

| world | design | broken | waits over 2 / 5 s | copied, % | `pause_p99`, s | pace p50 / p99, ms | first token p50 / p99, s | refused, % | kB a token |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| *half*, seeds 11 to 18 | before | 0 | 6 / 0 | 90.3 | 1.4 | 157 / 175 | 0.7 / 3.3 | 0 | 287 |
| | the budget without its toll | 0 | 17 / 0 | 91.1 | 1.2 | 157 / 173 | 0.6 / 3.8 | 0 | 285 |
| | **the budget** | 0 | 0 / 0 | 91.1 | 0.8 | 156 / 176 | 0.7 / 3.2 | 0 | 287 |
| *half* with drafts, seeds 11 to 13 | before | 0 | 36 / 3 | 76.5 | 2.7 | 100 / 127 | 0.8 / 3.4 | 0 | 291 |
| | **the budget** | 0 | 13 / 0 | 88.0 | 2.1 | 97 / 118 | 0.8 / 2.6 | 0 | 289 |
| small `overload`, seeds 11 to 15 | before | 1 | 774 / 95 | 72.0 | 4.9 | 387 / 1,406 | 2.8 / 17.4 | 58.0 | 259 |
| | **the budget** | 2 | 547 / 17 | 82.1 | 3.3 | 390 / 1,051 | 3.4 / 19.8 | 57.8 | 275 |

In *half*, one seed's `pace_p99` was 227 with the budget, and the other seven had 162 to 174. That was not traced. `overload`'s refusals range from 52 to 63% by seed on both sides: its first three seeds alone gave 60.5 against 56.4.
Its broken promises are long waits, all on seed 15. In the small `chats`, seeds 2 to 4, the first design took copies from 83 to 89%, and waits over 5 s from 40 to 19.

## What failed

| tried | result |
| --- | --- |
| the toll as a queue's true marginal cost, ρ²/(1−ρ)² | in *thin* 6% more bytes and a `pace_p99` of 192 to 205: sessions took long chains of small peers |
| a migration also pays the toll of the link that replays to it, and an indebted peer refuses migrations | no more copies, and `first_token_p99` 5.9 s against 4.2 |
| a peer that owes over 10 s refuses newcomers | in the small `overload` 63% were refused against 57%. In W1's world it took the long waits from 14 a run to 4, by refusing half of the sessions |
| a draft's price counts the time spent on debts as busy | the same copies, and a median pace of 134 against 116. A link that repays is always full |
| a reader gives fills 30% of its downlink beside prompts, not 10% | 3 points more copies in the small `overload`. Not kept, since it comes out of repairs' share and was tried on two seeds |

## What is left

- **First tokens are later on full links**, by 0.6 s in the median in the small `overload`, and by 2.4 s at the 99th percentile. Probably the prompts had been going ahead on their elders' copies.
- **A link that steps alone fill has no gap for copies.** The first 16 sessions are always admitted, and run as fast as the link allows. That is [W1](bugs/w1-k8-herds.md)'s remaining world, where the histories also need 28 s of a link that lives for 10.
- **The longer pauses of `cpus` and `lossy`** since copies came were not traced.

## What its tests found

Three tests failed on the first design. None was changed.

| test | cause | fix |
| --- | --- | --- |
| `so_they_do_among_many_such_peers_and_at_the_end_of_a_long_path` | [an older bug](bugs/client-lost-rows-behind-stale-answers.md), which the new draws showed | see there |
| `nor_with_round_trips_a_hundred_times_longer_as_well` | A link's busy share covers 10 s, which there is about one token. So each passing prompt made it look full, and sessions left for chains that took 11.5 s a token against 7, and came back. | What was lately sent beyond the steady streams is spread over a copy's term, as debts are. A peer that a session would move to is priced with that session's steps. |
| the same | Such a move gave a hop a source 6 s away, and its dial passed for a failed link. | A hop has three round trips to its new source before either is blamed. |
| `only_a_copy_that_is_about_to_fall_behind_passes_a_replay` | Bulk leaves a batch at a time, so its copy seemed to lack only a few rows, and passed replays. | Rows that have yet to be computed count as lacking. |

## At full size

`lanternfish-drafts.toml` with `tail_s=40`, replayed with the real transport, on seeds 1 and 2: 90% and 89% of hops had a current copy, `pause_p99` was 2.6 and 2.5 s, and nothing broke.
Without the budget, three other seeds had 83 to 86%, and 3.6 to 4.1 s.
