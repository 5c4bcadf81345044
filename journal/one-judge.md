# One judge for all of the audit's worlds

**The problem.** The audit had two harnesses, two records and two checkers: `world.py` with `judge/`, and the older `stories/`. Each new promise had to be written twice.
When verified follow-ups began to reuse KV cache, both had to be changed, and only the stories could have seen one key reuse another's.

**The options.** Deleting the stories would have lost their checks and acts. Turning their record into the judge's would have kept both harnesses.
So the eleven stories are now told on `World` (`audit/worlds/stories`), with the same swarms, dice, loads, acts and sleeps, and the judge has their checks.

Some of those checks need what only a story knows, such as when room is short. They are in `judge/strict.py`, and apply to stories only. So does the rule that nothing is granted on top
of a limit (`Truth.slack_s` and `Truth.late`). The others now apply to every world, and the stories are also held to all that the judge had before.

## Where each check went

The old names are those of `audit/stories/checks.py` and `forgeries.py` at 4fe21244. Each forgery has kept its name and its story, in `judge/story_forgeries.py`, which also says which complaint it must bring about.

| old check | promise | now in `audit/judge` | forgeries (story) |
| --- | --- | --- | --- |
| `exact` | B1, 21, B2, 1 | `sessions.judge_tokens` | `wrong_token`, `wrong_digest` (crowd), `wrong_chat_token` (checkpoint) |
| `in_order` | B2 | `sessions.judge_tokens` | `repeated_token` (crowd) |
| `survives` | 2 | `strict.judge_course` | `lost_ending` (crowd) |
| `resumes_in_time` | B3, 3, 23 | `sessions.judge_wait`, with `Truth.allowance`. In a story `capacity` excuses only within a `short` spell | `long_silence` (crowd) |
| `stalls_are_told` | 4 | `sessions.judge_wait` | `long_silence` (crowd) |
| `holes_are_told` | 5, 23 | `sessions.judge_wait`, which now wants the notice within 10 s in every world | `hidden_hole` (crowd) |
| `reasons_are_true` | 5, 6 | `strict.judge_reasons`; `capacity_is_short` is `why_capacity` | `invented_hole`, `invented_shortage` (crowd) |
| `answers_in_time` | 7 | `strict.judge_course` | `late_start` (crowd), `late_refusal` (long-prompts) |
| `progress_is_told` | 8 | `reports.judge_progress`, in place of the judge's looser check | `silent_prefill`, `falling_progress` (long-prompts) |
| `replays_are_told` | 9 | `reports.judge_replays` | `silent_replay`, `endless_replay` (long-prompts) |
| `estimates_are_near` | 9 | `strict.judge_estimates` | `wild_estimate` (long-prompts) |
| `usage_is_true` | 38, 88 | `reuse.judge_one`; the counts in `sessions.judge_tokens` | `shared_between_keys`, `shared_between_gateways` (conversations) |
| `timing_tells_nothing` | 71 | `reuse.judge_one` | `shared_between_keys` (conversations) |
| `formats_are_kept` | 32 | `reports.judge_format` | `broken_schema` (checkpoint) |
| `old_sessions_first` | 10 | `strict.judge_order` | `starvation` (crowd) |
| `leavers_hand_over` | 18 | `strict.judge_handovers` | `abandoned_session` (crowd) |
| `moves_leave_no_hole` | 11 | `strict.judge_strictly` | `careless_move` (crowd) |
| `interface_holds` | 12, 45, 46, 35, 36, 31 | whole chains: `sessions.judge_routes`. `resumed`: `strict.judge_course`. Exit codes and statuses: `sessions.judge_end`. Endings and the seed: `reports.judge_ending` | `wrong_exit_code` (crowd) |
| `streams_stay_alive` | 36 | `sessions.judge_end` | `long_silence` (crowd) |
| `nodes_behave` | 61, 54 | `nodes.judge_nodes`; identities in `members.judge_members` | `forgotten_identity` (crowd), `giving_up_within_reach`, `giving_up_on_an_old_disk` (trio) |
| `comes_to_rest` | 37, 48 | two questions of `Story.come_to_rest`, judged by `nodes.judge_nodes` | `leaked_session` (crowd) |
| `chains_are_apart` | 22 | `sessions.judge_routes`, `strict.judge_sides` | `own_witness` (crowd, trio) |
| `lone_holders_confirm_nothing` | 23 | `strict.judge_confirmation` | `lone_token` (crowd) |
| `tokens_are_confirmed` | 23 | `strict.judge_confirmation` | `unconfirmed_tokens` (crowd) |
| `nobody_is_slandered` | 24 | `sessions.judge_notices` | `slander` (crowd), `slandered_beside_liars` (liars) |
| `status_forgets_the_dead` | 48 | `members.judge_members` | `ghost` (crowd) |
| `probes_hold` | each probe's own | questions, judged by `nodes.judge_nodes` | `failed_probe` (probes) |
| `audit_was_whole` | "audit" | `coverage.judge_coverage` | `thin_load`, `no_lone_holder` (crowd) |

## What is not the same

- A story's reference is now given the tokens as `claimed`, as in all other worlds. `commands` checks that this changes no answer (promise 47).
- Each node has a home folder of its own, where all shared one.
- A story that is not over in 20 minutes is ended, and fails. It prints nothing until it is over.
- B3's clock does not restart at a fault in the route, so a story can now break B3 where it kept promise 3.
- A hole that begins as a peer takes its leave need be told only from that peer's exit. No story tells a last holder to leave.
- A story ends a leaver after about 12 s, where the judge grants 19 s. Such a peer is not held to a clean exit, as it was not before.

## How it was checked

All eleven stories ran on it, on seeds 1112, 1113 and 1205, and all 40 forgeries were caught. Nine broke nothing. `slow-friends` showed P6, as it does under the old checker. `crowd` had three busy cores, and broke many promises of time.

Somebody who had not written it compared the two by reading, and ran neither. All 28 checks had a counterpart, and swarms, loads, acts and sleeps were equal in eight stories.
**`conversations`, `checkpoint`, `probes` and the callers in `world.py` were not compared.** Two checks were found to be weaker, and are now as they were: the wait before a hang-up is judged,
and a gateway's pause gives it no more time to tell of a hole.
