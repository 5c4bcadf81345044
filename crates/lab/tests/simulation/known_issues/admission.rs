//! Newcomers are refused in time and before any session starves, and only if there is a reason.

use relay_lab::check::Breach;
use relay_lab::fuzz::{self, Symptom};
use relay_lab::history::End;
use relay_lab::scenario::Fault;
use relay_model::Sampling;
use relay_protocol::Request;

use super::{Run, runs, waits};
use crate::story::{Story, pause_ms};

// Known issue: journal/bugs/admission-answers-without-a-limit-outgrow.md
#[test]
#[should_panic(expected = "an admitted session starved")]
fn sessions_that_were_let_in_have_room_to_grow() {
    for history in runs(include_str!("worlds/growth.toml")).map(Run::finish) {
        let longest_ms =
            history.sessions.iter().flat_map(waits).map(|wait| wait.end - wait.start).max().unwrap();
        assert!(longest_ms <= 10_000, "an admitted session starved for {longest_ms} ms");
    }
}

// Known issue: journal/bugs/admission-no-place-on-the-holders-that-are-left.md
#[test]
#[should_panic(expected = "it found no place")]
fn an_answer_that_is_far_longer_than_the_others_finds_a_place_after_a_loss() {
    let settings = [
        "load.prompt_tokens={ median = 2000, sigma = 0, max = 2000 }",
        "load.output_tokens=[600, 600]",
        "network.rtt_ms=[[200]]",
        "peers=[{ class = 'whole', count = 5, pin = [0, 8], cache_positions = 4096, step_ms = 20, position_ms = 0.05, \
         regions = [1], load_s = 0.2, up_mbit = 100, down_mbit = 100 }]",
    ];
    let mut story = Story::with(&[], &settings);
    story.run_until_delivered(1);
    let user = story.simulation.director().nodes().find(|(_, spec)| spec.offer.is_none()).unwrap().0;
    for nth in 0..30 {
        story.simulation.ask(user, Request::new(vec![nth; 300], 300, Sampling::new(1, 0.8)));
        story.simulation.run_for(0.5);
    }
    story.strike_server_of(0, Fault::Crash);
    let pause_ms = pause_ms(&story.judge().0.sessions[0].tokens);
    assert!(pause_ms <= 10_000, "it found no place for {pause_ms} ms");
}

// Known issue: journal/bugs/admission-a-first-token-after-minutes.md
#[test]
#[should_panic(expected = "it was neither served nor refused")]
fn a_long_prompt_that_meets_a_hole_is_served_or_refused_in_time() {
    for run in runs(include_str!("worlds/prompt-in-a-hole.toml")) {
        run.must_not(Breach::LateAnswer, "it was neither served nor refused");
    }
}

// Known issue: journal/bugs/admission-busy-names-blocks-that-have-room.md
#[test]
#[should_panic(expected = "these blocks have room")]
fn a_refusal_names_the_blocks_that_lack_room() {
    for history in runs(include_str!("worlds/narrow-middle.toml")).map(Run::finish) {
        for error in history.sessions.iter().filter_map(|it| it.error.as_ref()) {
            assert!(
                !error.contains("0..3 is full") && !error.contains("5..8 is full"),
                "these blocks have room: {error}"
            );
        }
    }
}

// Known issue: journal/bugs/admission-prefills-on-the-slowest-peers.md
#[test]
#[should_panic(expected = "a running session waited behind prefills")]
fn newcomers_leave_running_sessions_a_token_every_ten_seconds_where_an_idle_one_takes_six() {
    let world = include_str!("../worlds/prefills.toml").replace("step_ms = 240", "step_ms = 500");
    for run in runs(&world) {
        run.patient().must_not(Breach::LongWait, "a running session waited behind prefills");
    }
}

// Known issue: journal/bugs/admission-prefills-begun-in-vain.md
#[test]
#[should_panic(expected = "a prefill was begun in vain")]
fn a_prompt_that_cannot_be_in_time_is_refused_before_it_is_begun() {
    let seeds = [592, 2027, 2540, 2944, 3224, 3386, 3917, 8001, 8002, 9004, 9739, 611643];
    let mut failures = fuzz::run(seeds, &fuzz::Options::default()).unwrap().failures;
    let real = fuzz::Options { drafts: true, real_transport: true, patient: true, ..Default::default() };
    failures.extend(fuzz::run([620828], &real).unwrap().failures);
    let mut problems = failures.iter().flat_map(|failure| &failure.problems);
    assert!(problems.all(|it| it.symptom != Symptom::NeedlessRefusal), "a prefill was begun in vain");
    for history in runs(include_str!("worlds/replays-pass-a-prefill.toml")).map(Run::finish) {
        let mut refused = history.sessions.iter().filter(|session| session.end == End::Refused);
        assert!(refused.all(|session| session.routes.is_empty()), "a prefill was begun in vain");
    }
}

// Known issue: journal/bugs/admission-a-slow-swarm-refuses-a-light-load.md
#[test]
#[should_panic(expected = "a lightly loaded swarm refused")]
fn a_slow_swarm_whose_spans_overlap_serves_most_of_a_light_load() {
    let world = include_str!("../worlds/prefills.toml")
        .replace("pin = [0, 4]", "pin = [0, 5]")
        .replace("pin = [4, 8]", "pin = [1, 11]")
        .replace("pin = [8, 12]", "pin = [7, 12]")
        .replace("sessions = 60", "sessions = 3");
    let sessions: Vec<_> = runs(&world).flat_map(|run| run.finish().sessions).collect();
    let longest_ms = sessions.iter().flat_map(waits).map(|wait| wait.end - wait.start).max().unwrap();
    let refused = sessions.iter().filter(|session| session.end == End::Refused).count();
    assert!(4 * refused <= sessions.len(), "a lightly loaded swarm refused {refused} of {}", sessions.len());
    assert!(longest_ms <= 10_000, "a running session waited for {longest_ms} ms");
}

// Known issue: journal/bugs/scale-a-newcomer-is-refused-while-it-dials.md
#[test]
#[should_panic(expected = "an idle swarm refused")]
fn an_idle_swarm_serves_a_new_client_whose_only_holders_are_six_seconds_away() {
    for run in runs(include_str!("worlds/far-holders.toml")) {
        run.must_not(Breach::Refusals, "an idle swarm refused");
    }
}

// Known issue: journal/bugs/admission-a-slowed-prompt-is-not-refused.md
#[test]
#[should_panic(expected = "neither a token nor a refusal came in time")]
fn a_lone_prompt_of_six_seconds_that_is_held_up_has_a_token_or_a_refusal_in_thirty() {
    for run in runs(include_str!("../worlds/slow-prefill.toml")) {
        run.must_not(Breach::LateAnswer, "neither a token nor a refusal came in time");
    }
}
