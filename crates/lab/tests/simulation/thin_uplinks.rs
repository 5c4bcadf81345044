//! Peers whose uplinks are thin, whether or not they have been told.

use relay_lab::check::check;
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
