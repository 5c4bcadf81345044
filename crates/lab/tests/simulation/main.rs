//! The protocol in the simulator, and the simulator itself.

mod charges;
mod planted_bugs;
mod stories;
mod story;

use relay_lab::fuzz;
use relay_lab::scenario::Scenario;
use relay_lab::sim::{Options, Simulation};

const SMOKE: &str = include_str!("../../../../scenarios/smoke.toml");

fn history_bytes(settings: &[String]) -> Vec<u8> {
    let scenario = Scenario::parse(SMOKE, settings).unwrap();
    let mut bytes = Vec::new();
    Simulation::new(&scenario, &Options::default()).unwrap().finish().write_to(&mut bytes).unwrap();
    bytes
}

#[test]
fn one_seed_gives_one_history() {
    let churn = "churn={ median_uptime_s = 60, exits = { crash = 1, vanish = 1, leave = 1 } }".to_string();
    let first = history_bytes(std::slice::from_ref(&churn));
    assert!(first == history_bytes(std::slice::from_ref(&churn)));
    assert!(first != history_bytes(&[churn, "seed=2".into()]));
}

#[test]
fn every_session_outlives_a_few_hundred_random_storms() {
    let failures = fuzz::run(0..300, &fuzz::Options::default()).unwrap();
    assert!(failures.is_empty(), "{failures:#?}");
}
