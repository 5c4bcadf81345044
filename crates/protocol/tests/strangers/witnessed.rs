//! The tests of verified sessions are the specification of witnesses too. This runs them again with `WITNESSES=1`.

use std::process::Command;

const OF_VERIFYING: [&str; 12] = [
    "cache_ends::",
    "colluders::",
    "confirmed_prefixes::",
    "disputants::",
    "not_finite::",
    "public_stalls::",
    "sole_holders::",
    "successors::",
    "survivors::",
    "random_worlds::one_liar_",
    "random_worlds::nor_",
    "random_worlds::a_verified_",
];

/// These say what only two pipelines do.
const OF_TWO_PIPELINES: [&str; 14] = [
    // A sole holder computes and caches a session twice.
    "a_sole_holder_needs_memory_for_the_recordings_of_both_chains",
    "an_answer_that_outgrows_the_holders_that_are_left_is_soon_told_their_limit",
    "neither_drafts_nor_a_ring_run_past_the_end_of_a_cache",
    "a_request_that_fits_a_sole_holder_twice_is_served_beside_a_liar",
    "sole_holders_that_have_all_blocks_between_them_refuse_nothing_that_fits_once",
    "a_holder_that_is_wanted_only_for_its_room_and_contradicts_the_answer_ends_it",
    "a_short_pause_of_a_sole_holder_sends_no_answer_to_a_holder_that_is_too_small_for_it",
    "an_answer_that_has_turned_to_a_faulty_holder_for_room_does_not_end_normally",
    "an_answer_that_the_survivor_cannot_cache_twice_goes_on_when_the_other_holder_is_back",
    // A follow-up keeps each peer on its side, and starts from no KV cache that was not confirmed.
    "a_peer_that_has_had_a_part_in_one_chain_s_prefix_does_not_join_the_other",
    "what_a_liar_has_computed_unconfirmed_changes_no_token_of_a_verified_follow_up",
    // Both chains send the client rows, and neither runs far ahead.
    "a_nan_from_both_chains_keeps_neither_holder_from_surviving",
    "it_does_so_in_time_however_the_other_goes_and_whenever_it_outgrows_the_small_one",
    // A dispute ends with an error of its own.
    "a_dispute_before_the_first_token_that_nobody_can_decide_comes_to_an_end",
];

#[test]
fn sessions_with_witnesses_keep_the_promises_of_verified_ones() {
    // The last has only ordinary sessions.
    let skipped =
        OF_TWO_PIPELINES.into_iter().chain(["nor_on_any_of_thousands"]).flat_map(|it| ["--skip", it]);
    let mut tests = Command::new(std::env::current_exe().unwrap());
    let output = tests.env("WITNESSES", "1").args(OF_VERIFYING).args(skipped).output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && !report.contains(" 0 passed"), "{report}");
}
