# What each mechanism is worth

**Decision.** Of 14 mechanisms that seemed to earn nothing at dc66259, three are gone and eleven stay. Switched off together, those that were left made overload and
`two-sites` worse. Each mechanism listed here has a small test in `crates/protocol` that fails without it.

## The problem

At dc66259, 34 of 55 mechanisms could be switched off without failing a test. At 231ee07 a scratch build had a switch for each of the 53 that were left, and for 26 more.
With one off at a time, 49 of the 79 failed no test of `crates/protocol`. The lab's swarms may have noticed some, but were not asked: they are dear, and some pass by the planner's noise.

## Measuring the idle ones again

All runs are simulated at 231ee07 with `real_transport`, but for the fuzzer's. *Overload*, *herd* and *main job* are their scenarios cut to 140 peers and 400 sessions in two regions, for 160 s.
The groups are those of the next table. Broken promises, for each seed:

| | nothing off | all 12 | group A | group B | group C |
| --- | --- | --- | --- | --- | --- |
| overload, seed 1 | 7 | **48** | 3 | **50** | 11 |
| overload, seed 2 | 5 | | 0 | | |
| `two-sites`, seeds 1 to 3 | 0, 0, 0 | **4, 0, 5** | 0, 0, 0 | 1, 0, 0 | **17, 0, 15** |
| `shared-cores`, seeds 1 to 3 | 1, 0, 1 | | 1, 0, 1 | | |
| herd and main job, seed 1 | 0, 0 | 0, 0 | 0, 0 | | |
| `cpus`, `documents`, `lan`, `friends`: all of 3 to 6 seeds each | 0 | 1 | 0 | | |
| a cut of 40 peers: all of 16 seeds | 1 | 0 | 1 | | |
| failing seeds of the fuzzer's 500..3500 | 5 | 3 | 5 | | |

Other noise in the planner's prices left `two-sites` at 0, 0, 0. **Group B's loss rests on one seed**, which had no such control, and neither B nor C was split further. So some of their members may be idle.

To tell single mechanisms apart, a shorter overload, a shorter herd and an overload of 80 peers each ran with 16 balanced halves of the twelve off. That settled nothing: these worlds broke
0 to 9 promises, and three degrees of freedom were left to judge the noise by.

| mechanism | why it stays | its test |
| --- | --- | --- |
| A newcomer weighs one round of refusals at once | group A; it spares plans | `a_newcomer_weighs_the_refusals_of_one_round_in_one_plan` |
| One refusal ends a migration | group A; it spares plans | `one_refusal_ends_a_migration_without_a_new_plan_unless_it_is_urgent` |
| Each hop is charged for its distance from the client | group B: overload | `of_two_equal_replicas_the_one_nearer_to_the_client_is_taken` |
| A standby is charged for the steps that it delays | group B: overload | `a_standby_avoids_a_peer_whose_many_steps_it_would_delay` |
| Saved inputs stay while a standby covers their hop | group C: two-sites | `a_log_is_kept_while_a_standby_covers_its_hop` |
| Quotes count the queue on the downlink | group C: two-sites | `a_replay_that_is_still_arriving_counts_in_the_quote_for_the_next` |
| A repair in a long queue plans again at each poll | group C: two-sites | `a_repair_that_stands_in_a_long_queue_looks_for_another_chain_at_each_poll` |
| A warm chain replaces an unfinished repair at once | group C: two-sites | `a_warm_chain_replaces_a_repair_that_has_yielded_no_token_before_it_is_in_step` |
| A route that is 15% slower is left urgently | off in the three worst of the 16 shorter overloads; weak evidence | `a_route_that_has_slowed_much_is_left_at_once_and_any_other_waits_for_its_review` |
| Unasked peers are taken to have the longest quoted queue | the same | `a_replay_keeps_its_place_in_a_queue_that_other_holders_probably_have_too` |
| A newcomer gives up after 4 refusals, not 48, if adverts agree | without it, 1 to 7% fewer were refused. But a block had only about 12 holders, and the main job has 57 | `a_newcomer_gives_up_after_a_few_refusals_if_the_other_holders_adverts_say_the_same` |

| removed | why |
| --- | --- |
| A repair searches again when membership changes | a83aa70. It is the third of group A, and unlike the other two it adds plans. It was measured only with them, not alone |
| Each abandoned plan doubles the gain that the next needs | It kept sessions on peers that had since quoted 8 s ([replay-queues](replay-queues.md)) |
| The reserve grows as all holders fill | ae414d2 replaced it by the [reserve for repairs](room-for-repairs.md) |

Group A lost nothing in any run. But the simulator charges little for a plan, and in a real cut plans took half of a client's CPU. So the two rules that spare plans stay.

## The others of dc66259

**These figures are from dc66259, and were not measured again.** Each mechanism was off alone, in eleven small worlds and 2,000 seeds of the fuzzer. *Stall* is waiting beyond 1.5 s, and *slowest* the pace of the slowest tenth.

| mechanism | when off | its test |
| --- | --- | --- |
| A long quote brings a new plan | first token +38% | `a_long_quote_is_a_reason_to_plan_again` |
| With few sessions, bulk is fitted between steps | cpus: pace +18% | `a_prefill_rides_with_steps_only_if_they_come_too_often_to_leave_it_gaps` |
| Streams of bulk share the downlink | two-sites: pace +22%; but herd: stall -32% | `however_many_streams_there_are_they_leave_room_for_steps` |
| Clients that never use their room are not believed | hostile: 8% refused | `new_identities_at_one_address_are_soon_not_believed` |
| A replica that answers but is stuck is blamed | 9 failing seeds, against 0 to 4 | `only_work_that_is_far_slower_than_predicted_overruns` |
| Newcomers are on probation while many clients are silent | cut: 13 broken, against 0 | `a_newcomer_waits_for_a_moment_only_if_many_clients_are_silent` |
| A quoted queue excuses a stuck replica | overload: 71 broken, against 52 | `an_announced_queue_is_nobody_s_fault` |
| When one suspect returns, others are waited for | cut: heal +66% | `while_peers_are_expected_back_even_a_busy_client_takes_a_warm_chain_but_begins_no_replay` |
| Neighbours of several suspects are avoided | cut: stall +6% | `answers_from_between_two_cuts_do_not_hide_the_second` |
| Prices and deadlines allow for slow start | slowest +3 to 5% | `a_replay_goes_to_a_nearer_peer_whose_window_opens_sooner`, `an_answer_may_wait_for_the_window_of_a_connection_that_carries_bulk` |
| A standby is not filled until its partners are granted | bytes +2 to 8% | `a_standby_is_not_filled_until_those_that_it_needs_beside_it_are_granted` |
| Nothing is saved that peers compute ten times faster | bytes +2 to 8% | `a_client_saves_no_inputs_that_peers_would_compute_far_sooner_than_it_could_send_them` |
| A repair expects other sessions ahead of it | bytes +2 to 8% | `a_repair_expects_rivals_from_among_its_failed_peer_s_other_sessions` |
| Each hop is charged for those that repairs will add | bytes +2 to 8% | `a_second_hop_must_gain_more_than_its_distance_since_repairs_will_add_others` |
| A tiny job passes its own client's long ones | stragglers: stall +75% | `a_tiny_job_passes_its_own_clients_long_one` |
| Slow sessions pay less to migrate | slowest +2%; but first token -4% | `only_a_session_that_is_slower_than_the_swarm_migrates_for_a_small_gain` |
| A prefill that has waited counts as a repair | more failing seeds; but overload: 47 broken, against 76 | `a_prefill_that_has_had_its_time_in_the_queue_becomes_as_urgent_as_a_repair` |
| A newcomer that has lost time joins only shorter queues | small or mixed | `a_newcomer_that_has_lost_time_joins_only_a_shorter_queue` |
| A session's own work on a peer does not count against it | small or mixed | `a_chain_that_passes_a_peer_twice_is_not_refused_for_its_own_queue` |
| The client's copies start with one row and double | small or mixed | `a_client_s_copy_starts_with_one_row_and_doubles` |
| Queued bulk is charged to decode steps | small or mixed | `others_queued_bulk_counts_against_a_peer_even_if_the_session_has_nothing_to_catch_up_on` |
| Bulk goes in small pieces beside steps | small or mixed | `bulk_goes_in_small_pieces_to_a_reader_that_is_sent_steps_too` |
| All suspects are probed when a cut seems to end | small or mixed | `when_one_of_many_suspects_answers_the_others_are_probed_at_once` |
| A stuck session probes silent holders | small or mixed | `silent_holders_are_probed_a_few_at_a_time` |
| The client sends tokens too after a ring changes | small or mixed | `the_client_sends_tokens_too_while_a_changed_ring_may_drop_them` |
| A slow chain is timed hop by hop | only tests notice | `a_chain_that_is_much_slower_than_its_forecast_is_traced` |
| The client passes rows between peers that cannot hear each other | only tests notice | `a_bridge_goes_up_after_a_long_silence_and_stays_until_the_source_is_heard` |
| No client holds half the cache while another goes without | only tests notice | `the_biggest_holder_makes_way_as_its_sessions_end_but_only_if_another_wants_in` |
| A chain is a ring only where that is cheaper | only tests notice | `a_near_client_picks_alone_unless_it_is_slow_and_a_far_one_has_a_ring` |
| Replicas of conversations are awaited | only tests notice | `replicas_are_awaited_only_while_sessions_are_continued_and_for_as_long_as_users_think` |
| A refusal lowers a peer's believed room | only tests notice | `a_peer_that_advertises_room_and_refuses_it_is_soon_not_asked` |
| A break wipes out refusals of background work | only tests notice | `a_peer_that_had_no_room_for_a_standby_is_still_asked_for_a_repair` |
| Rows from a peer put its deadline off | only tests notice | `an_answer_may_wait_behind_its_peer_s_rows_but_not_for_ever` |
| At a heal a busy client dials only its hops, and what a hole's notice needs | judged only [together with others](swamped-heals.md) | `just_after_a_heal_a_late_client_dials_only_what_is_urgent`, `a_late_client_that_waits_for_silent_hops_leaves_their_standbys_alone` |
| A busy, stalled client sends standbys no specs | not judged | `a_busy_client_leaves_the_standbys_of_a_stalled_session_alone` |
| A client budgets its questions | not judged | `routine_work_leaves_most_of_a_burst_to_what_is_urgent` |
| Background rows leave the end of a gap unused | not judged | `background_rows_wait_for_the_next_gap_rather_than_go_a_few_at_a_time` |
| No blocks are blamed after the client froze | not judged | `no_blocks_are_blamed_for_a_wait_in_which_the_client_froze` |
| Only a recent failure makes a wait a repair | not judged | `a_wait_is_a_repair_only_if_a_route_has_failed_in_it_or_just_before` |
| A warm standby is promoted although admission refuses it | not judged | `a_warm_standby_is_promoted_behind_a_queue_that_a_cold_one_is_refused_for` |

## Those added since, and one that was overlooked

Their worth was not measured here. The list is not complete: it leaves out most fixes that came with a test, and all rules that came after 231ee07.

| mechanism | came with | its test |
| --- | --- | --- |
| A peer stays for its stalled sessions | e150a11 | `a_peer_stays_for_its_stalled_sessions_unless_its_move_would_close_a_hole` |
| A lone joining peer changes its mind once | e770b2f | `a_joining_peer_changes_its_mind_only_once_unless_others_are_joining_too` |
| Answers get longer where a token takes seconds | ba8ec6e | `a_peer_has_a_little_longer_to_answer_where_a_token_takes_seconds` |
| Holders in other regions count as room for repairs | c334652 | `holders_in_other_regions_count_as_room_for_repairs` |
| The reserve allows for the links and compute of replays | ae414d2 | `once_standbys_no_longer_fit_the_links_must_carry_the_replays` |
| `capacity` needs a refusal or a queue | ae414d2 | `only_a_refusal_for_lack_of_room_shows_a_shortage` |
| Witnesses prove one instant together | fd9dee3 | `an_old_witness_is_asked_again_once_a_new_one_completes_the_model` |
| The last few holders are heard out | fd9dee3 | `blocks_are_silent_only_once_no_holder_is_likely_to_answer` |
| An answer vouches for its peer's whole span | 14a9a64 | `an_answer_about_some_blocks_vouches_for_all_of_its_peer_s_span` |
| A newcomer waits for a holder that is away, except in a cut | 49b3187, bd0ada5 | `a_newcomer_waits_for_a_holder_that_is_away_unless_so_many_are_that_it_is_a_cut` |
| Bulk is sized by a batch's true fixed cost | 6fbeb28 | `where_rows_cost_next_to_nothing_a_busy_peer_still_takes_as_many_as_it_may` |
| Batches are interrupted | 2027ef5 | `a_step_catches_up_with_a_batch_that_has_only_begun_if_that_can_be_interrupted` |
| Announced replays count in quotes | b53f46d | `a_later_replay_does_not_lengthen_a_quote_and_one_that_is_never_asked_for_is_forgotten` |
| A standby that lacks its inputs is as crowded as a new peer | ae414d2 | `only_a_standby_that_lacks_its_inputs_is_as_crowded_in_a_failover_as_a_new_peer` |
| Standbys avoid full caches and uplinks | ae414d2 | `a_standby_avoids_a_full_cache_and_a_full_uplink` |
| No standby that feeds another is offered where it would stay cold | 8112bb2 | `no_standby_that_must_compute_is_offered_to_a_peer_that_has_no_room_to_keep_it_warm` |
| A current copy's rows go before all bulk | [uplink-budget](uplink-budget.md) | `only_a_copy_that_is_about_to_fall_behind_passes_a_replay` |
| New chains avoid uplinks that owe copies | [uplink-budget](uplink-budget.md) | `a_new_chain_avoids_an_uplink_that_owes_copies_but_no_session_leaves_it_or_repairs_elsewhere_for_that` |
| A hop that few hold whole has a tap | [copies](copies.md) | `both_standbys_of_a_hop_that_nobody_else_holds_whole_read_the_route` |
| Copies' holders are drawn by lot | [copies](copies.md) | `holders_get_copies_in_proportion_to_their_speed` |
| A lost standby is replaced at once | [copies](copies.md) | `a_lost_standby_is_replaced_at_once_and_the_next_after_a_rest` |
| A late peer refuses standbys | 5bf1c9a | `a_late_peer_puts_off_its_standbys_and_takes_no_more_but_still_repairs` |
| Lossy paths between regions are priced | 83e913c | `a_minority_of_liars_moves_nothing_and_a_majority_only_so_far` |
| So is the queue of a far last hop's outputs | 83e913c | `a_last_hop_is_avoided_if_its_outputs_would_queue_on_their_way_to_the_client` |
| The next hop warns of a silent one | a32fdca | `a_hop_is_asked_to_warn_of_its_source_only_if_it_would_notice_before_the_client` |
| Peers raise alarms | [alarms](alarms.md) | `a_silent_source_is_asked_once_and_each_of_its_readers_clients_is_told_once` |
| A standby on a slowed peer is replaced | [alarms](alarms.md) | `a_warm_standby_is_replaced_once_its_peer_is_far_slower_than_most_holders` |
| A session goes back to a peer that wakes | aa1df48 | `a_session_goes_back_to_a_peer_that_wakes_though_its_stand_in_is_as_good` |
| A ring stops if its rows cannot reach its client | a02f828 | `a_ring_stops_once_its_rows_cannot_reach_its_client` |
| A late client rests after each token | 4443219 | `a_session_that_is_slow_anyway_rests_less` |
| A late client's dials count eightfold | 04fe023 | `the_later_a_client_runs_the_less_it_dials` |

Most of these tests try one part alone. They show that a rule is there, not that it pays, and not always that the glue calls it: nothing here would notice a `Peer` that never told placement of its stalled sessions.

## One model, one purpose

None of these changed a history.

- **A herd's size** was four square roots in three files. It is now `herd_size` in `health/cost_model.rs`.
- **Slow start** was a logarithm for prices, and four round trips for deadlines. Both now follow from `health/slow_start.rs`. A `Feed`'s doubling stays apart, since it paces and predicts nothing.
- **34 borrowed durations** have their own names in `limits.rs`. Some are derived from another on purpose: evidence is kept for `HOLE_NOTICE`, as that is how long a proof may take, and a silence is two missed probes.

## Wrong guesses

- **That what is idle alone is idle together.** The first measurement had a warning of this too: with these and five more off, `two-sites` went from 14 broken promises to 25.
- **That a smaller world would answer sooner.** At 80 peers, overload and herd broke nothing, whatever was off.
