//! Peers whose uplinks are thin, whether or not they have been told.

use relay_lab::check::{Breach, check};
use relay_lab::history::Reason;
use relay_lab::scenario::Scenario;
use relay_lab::sim::{Options, Simulation};

const THIN_UPLINKS: &str = include_str!("worlds/thin-uplinks.toml");

/// How many tokens were delivered, with every promise kept.
fn tokens(seed: u64, told_up_mbit: f64) -> usize {
    let told = (0..3).map(|class| format!("peers.{class}.told_up_mbit={told_up_mbit}"));
    let scenario =
        Scenario::parse(THIN_UPLINKS, &Vec::from_iter(told.chain([format!("seed={seed}")]))).unwrap();
    let options = Options { redraw: crate::known_issues::redraw(), ..Options::default() };
    let history = Simulation::new(&scenario, &options).unwrap().finish();
    let violations = check(&scenario, &history).unwrap();
    assert!(violations.is_empty(), "seed {seed}, told {told_up_mbit}: {}", violations[0]);
    history.sessions.iter().map(|session| session.tokens.len()).sum()
}

#[test]
fn peers_that_believe_a_thousand_times_their_uplinks_serve_nearly_as_much_as_those_that_know() {
    let [told, untold] = [1.0, 1000.0].map(|mbit| (1..=4).map(|seed| tokens(seed, mbit)).sum::<usize>());
    assert!(untold * 10 > told * 8, "{untold} tokens against {told}");
}

#[test]
fn a_herd_goes_on_through_first_hops_whose_downlinks_its_own_token_ids_fill() {
    for run in crate::known_issues::runs_of_seeds(include_str!("worlds/thin-first-hops.toml"), 1..5) {
        assert_eq!(run.breaches(), []);
    }
}

#[test]
fn idle_peers_that_have_yet_to_learn_their_uplinks_see_a_long_prompt_through() {
    // Its rows take 46 s on each link.
    let world = THIN_UPLINKS
        .replace("up_mbit = 1,", "up_mbit = 1, told_up_mbit = 1000,")
        .replace("position_ms = 0.2", "position_ms = 0.02")
        .replace("open_sessions = 3", "open_sessions = 1")
        .replace("measure_s = 120", "measure_s = 10")
        .replace("median = 150, sigma = 1, max = 400", "median = 2500, sigma = 0, max = 2500");
    for run in crate::known_issues::runs_of_seeds(&world, 1..11) {
        let session = run.finish().sessions.swap_remove(0);
        assert!(session.tokens.first().is_some_and(|token| token.ms > 30_000), "{:?}", session.error);
    }
}

// Known issue: journal/bugs/net-a-thin-peer-looks-dead-while-it-learns.md
#[test]
#[should_panic(expected = "a sound chain was repaired")]
fn a_peer_that_is_learning_its_uplink_is_not_taken_for_dead() {
    for run in
        crate::known_issues::runs(&THIN_UPLINKS.replace("up_mbit = 1,", "up_mbit = 1, told_up_mbit = 1000,"))
    {
        let history = run.finish();
        let mut notices = history.sessions.iter().flat_map(|session| &session.notices);
        assert!(notices.all(|it| it.reason() != Some(Reason::Repairing)), "a sound chain was repaired");
    }
}

// Known issue: journal/bugs/k98b-thin-uplinks-refuse-a-third-session.md
#[test]
#[should_panic(expected = "one of three sessions was refused")]
fn six_peers_on_thin_uplinks_always_take_three_sessions() {
    for run in crate::known_issues::runs_of_seeds(THIN_UPLINKS, 1..201) {
        run.must_not(Breach::Refusals, "one of three sessions was refused");
    }
}
