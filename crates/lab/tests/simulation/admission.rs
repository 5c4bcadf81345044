//! Newcomers are answered or refused in time, and cost the sessions that came before them no promise.

use rayon::prelude::*;
use relay_lab::check::Breach;
use relay_lab::history::End;
use relay_lab::scenario::Scenario;
use relay_lab::sim::{Options, Simulation};
use relay_lab::world::Session;

use crate::known_issues::{Run, runs, runs_of_seeds, waits};
use crate::story::Story;

#[test]
fn each_of_a_burst_of_prompts_has_a_token_or_a_refusal_in_thirty_seconds() {
    for run in runs(include_str!("worlds/burst.toml")) {
        run.patient().must_not(Breach::LateAnswer, "neither a token nor a refusal came in time");
    }
}

#[test]
fn so_has_a_prompt_of_six_seconds_that_is_held_up_once_it_has_begun() {
    // It shares the peer that has slowed, or that peer all but stands still.
    let world = include_str!("worlds/slow-prefill.toml");
    let shared = world
        .replace("[5, 5]", "[5000, 5000]")
        .replace("at_s = 0.5", "at_s = 20.5")
        .replace("{ at_s = 0,", "{ at_s = 0, do = 'surge', sessions = 2, for_s = 0 }, { at_s = 20,");
    for run in runs(&shared).chain(runs(&world.replace("factor = 10", "factor = 100"))) {
        run.must_not(Breach::LateAnswer, "neither a token nor a refusal came in time");
    }
}

#[test]
fn a_lone_prompt_that_advances_steadily_on_a_peer_that_has_slowed_is_seen_through() {
    // Its own work now takes 58 s.
    let world = include_str!("worlds/slow-prefill.toml");
    for run in runs(&world.replace("refused_max = 1", "refused_max = 0, first_token_s = 62")) {
        assert_eq!(run.breaches(), []);
    }
}

#[test]
fn prompts_that_a_queue_would_make_late_are_refused_before_they_have_a_chain() {
    for history in runs(include_str!("worlds/queued-prompts.toml")).map(Run::finish) {
        let let_in: Vec<_> = history.sessions.iter().filter(|session| !session.routes.is_empty()).collect();
        assert!(let_in.iter().all(|session| !session.tokens.is_empty()), "a prefill was begun in vain");
        assert!(let_in.len() >= 5, "the peer was left idle");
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

#[test]
fn newcomers_leave_running_sessions_a_token_every_ten_seconds_where_spans_overlap() {
    let world = include_str!("worlds/prefills.toml")
        .replace("pin = [0, 4]", "pin = [0, 5]")
        .replace("pin = [4, 8]", "pin = [1, 11]")
        .replace("pin = [8, 12]", "pin = [7, 12]");
    for run in runs(&world) {
        run.must_not(Breach::LongWait, "a running session waited behind prefills");
    }
}

#[test]
fn after_a_cut_those_who_starved_go_before_newcomers() {
    for run in runs(include_str!("worlds/heal.toml")) {
        run.must_not(Breach::Overtaken, "a newcomer went first");
    }
}

#[test]
fn after_a_cut_those_who_starved_go_first_on_a_peer_that_none_of_them_used() {
    let world = include_str!("worlds/heal.toml").replace(r#""abroad", count = 1"#, r#""abroad", count = 3"#);
    for run in runs(&world) {
        run.must_not(Breach::Overtaken, "a newcomer went first");
    }
}

#[test]
fn so_they_do_among_many_such_peers_and_at_the_end_of_a_long_path() {
    let world = include_str!("worlds/heal.toml");
    let many = world.replace(r#""abroad", count = 1"#, r#""abroad", count = 12"#);
    let far = world.replace("[[20, 200], [200, 30]]", "[[20, 600], [600, 30]]");
    for run in runs(&many).take(4).chain(runs(&far)) {
        run.must_not(Breach::Overtaken, "a newcomer went first");
    }
}

#[test]
fn those_who_starved_go_first_after_a_cut_between_near_regions() {
    let world = include_str!("worlds/heal.toml")
        .replace(r#""abroad", count = 1"#, r#""abroad", count = 6"#)
        .replace("[[20, 200], [200, 30]]", "[[20, 50], [50, 20]]");
    runs(&world).for_each(|run| run.must_not(Breach::Overtaken, "a newcomer went first"));
}

#[test]
fn so_they_do_after_a_cut_within_one_region() {
    let world = include_str!("worlds/heal.toml")
        .replace(r#""abroad", count = 1"#, r#""abroad", count = 6"#)
        .replace("[[20, 200], [200, 30]]", "[[20, 20], [20, 20]]");
    runs(&world).take(10).for_each(|run| run.must_not(Breach::Overtaken, "a newcomer went first"));
}

#[test]
fn so_they_do_after_such_a_cut_that_outlasts_their_replicas() {
    let world = include_str!("worlds/heal.toml")
        .replace(r#""abroad", count = 1"#, r#""abroad", count = 6"#)
        .replace("[[20, 200], [200, 30]]", "[[20, 50], [50, 20]]")
        .replace("open_sessions = 12", "open_sessions = 4")
        .replace("count = 2, share = 1", "count = 2, share = 6")
        .replace("for_s = 25", "for_s = 70")
        .replace("at_s = 32", "at_s = 77")
        .replace("measure_s = 38", "measure_s = 83");
    runs_of_seeds(&world, 101..121).for_each(|run| run.must_not(Breach::Overtaken, "a newcomer went first"));
}

#[test]
fn clients_that_are_long_gone_do_not_delay_first_tokens() {
    for history in runs(include_str!("worlds/gone-clients.toml")).map(Run::finish) {
        for session in history.sessions.iter().filter(|session| session.asked_ms >= 60_000) {
            let first_ms = session.tokens.first().map_or(0, |token| token.ms - session.asked_ms);
            assert!(first_ms < 700, "an idle peer held a newcomer back for {first_ms} ms");
        }
    }
}

#[test]
fn nor_does_a_chain_of_peers_that_have_started_again_under_other_names() {
    let restart = |nth| {
        format!(
            "{{ at_s = {}, do = 'restart', who = {{ class = 'peer{nth}' }}, for_s = 1, wipe = true }}",
            5 * nth
        )
    };
    let restarts = [0, 1, 2].map(restart).join(", ");
    let events = format!("events=[{restarts}, {{ at_s = 45, do = 'surge', sessions = 1, for_s = 0 }}]");
    let session = Story::with(&[[0, 3], [3, 6], [6, 8]].repeat(2), &[&events]).ends_well();
    let first_ms = session.tokens[0].ms - session.asked_ms;
    assert!(first_ms < 700, "an idle swarm held a newcomer back for {first_ms} ms");
}

#[test]
fn those_who_starved_go_first_on_a_holder_that_has_just_started() {
    for run in runs(include_str!("worlds/relief.toml")).take(10) {
        run.must_not(Breach::Overtaken, "a newcomer went first");
    }
}

#[test]
fn one_thin_block_does_not_close_a_swarm_that_has_room() {
    for run in runs(include_str!("worlds/thin-block.toml")).take(5) {
        run.must_not(Breach::Refusals, "a swarm with room refused");
    }
}

#[test]
fn seventy_peers_take_a_tenth_of_the_main_job_s_load() {
    let tenth = [
        "peers.0.count=10",
        "peers.1.count=42",
        "peers.2.count=18",
        "clients.0.count=3",
        "clients.1.count=297",
        "load.open_sessions=200",
        "network.real_transport=true",
        "warmup_s=60",
        "measure_s=95",
        "tail_s=5",
        "events=[{ at_s = 130, do = 'vanish', who = { busiest = 3 } }]",
    ];
    // It is a large world, and failed on every seed that was tried.
    (1..=8).into_par_iter().for_each(|seed| {
        let settings: Vec<_> = tenth.into_iter().map(String::from).chain([format!("seed={seed}")]).collect();
        let scenario =
            Scenario::parse(include_str!("../../../../scenarios/lanternfish.toml"), &settings).unwrap();
        let mut simulation = Simulation::new(&scenario, &Options::default()).unwrap();
        while simulation.run_for(2.0) {
            let sessions = (0..).map_while(|nth| simulation.director().session(Session(nth)));
            let refused = sessions.filter(|session| session.end == End::Refused).count();
            assert!(refused < 10, "a swarm with room refused {refused} sessions, on seed {seed}");
        }
    });
}

fn nobody_starves(world: &str, seeds: usize) {
    for history in runs(world).take(seeds).map(Run::finish) {
        let longest_ms =
            history.sessions.iter().flat_map(waits).map(|wait| wait.end - wait.start).max().unwrap();
        assert!(longest_ms <= 10_000, "an admitted session starved for {longest_ms} ms");
    }
}

#[test]
fn the_holders_that_are_left_have_room_for_each_whole_session() {
    let world = include_str!("worlds/scraps.toml");
    nobody_starves(world, 10);
    nobody_starves(&world.replace("up_mbit = 20", "up_mbit = 1000"), 10);
}

#[test]
fn so_they_have_where_sessions_came_all_at_once_or_differ_in_length() {
    let world = include_str!("worlds/scraps.toml").replace("up_mbit = 20", "up_mbit = 1000");
    let world = world.replace("measure_s = 260", "measure_s = 140");
    nobody_starves(&world.replace("for_s = 100", "for_s = 5"), 2);
    let world = world.replace("2000, sigma = 0, max = 2000", "1500, sigma = 0.5, max = 3000");
    nobody_starves(&world.replace("sessions = 35", "sessions = 45"), 3);
}

#[test]
fn a_burst_of_prompts_leaves_running_answers_their_share_of_a_downlink() {
    let world = include_str!("worlds/scraps.toml")
        .replace("up_mbit = 20", "up_mbit = 1000")
        .replace("for_s = 100", "for_s = 5")
        .replace("at_s = 125", "at_s = 59")
        .replace("measure_s = 260", "measure_s = 60");
    nobody_starves(&world, 20);
}
