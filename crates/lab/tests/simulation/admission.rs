//! Newcomers are answered or refused in time, and cost the sessions that came before them no promise.

use relay_lab::check::Breach;

use crate::known_issues::runs;

#[test]
fn each_of_a_burst_of_prompts_has_a_token_or_a_refusal_in_thirty_seconds() {
    for run in runs(include_str!("worlds/burst.toml")) {
        run.patient().must_not(Breach::LateAnswer, "neither a token nor a refusal came in time");
    }
}

#[test]
fn so_has_a_prompt_of_six_seconds_that_is_held_up_once_it_has_begun() {
    for run in runs(include_str!("worlds/slow-prefill.toml")) {
        run.must_not(Breach::LateAnswer, "neither a token nor a refusal came in time");
    }
}

#[test]
fn a_prompt_that_only_looks_short_is_seen_through_if_nothing_holds_it_up() {
    // It is forecast at 9 s, but each of its batches has a fixed cost of 3 s.
    let world = include_str!("worlds/slow-prefill.toml")
        .replace("step_ms = 1, position_ms = 0.6", "step_ms = 400, position_ms = 0.05")
        .replace("1200", "15000")
        .replace("factor = 10", "factor = 1");
    let session = runs(&world).next().unwrap().patient().finish().sessions.swap_remove(0);
    assert!(session.tokens.first().is_some_and(|token| token.ms > 30_000), "{:?}", session.error);
}

#[test]
fn newcomers_prefills_leave_running_sessions_a_token_every_ten_seconds() {
    for run in runs(include_str!("worlds/prefills.toml")) {
        run.patient().must_not(Breach::LongWait, "a running session waited behind prefills");
    }
}
