//! The protocol in the simulator, and the simulator itself.

mod admission;
mod busy_machines;
mod cache_ends;
mod charges;
mod copies;
mod cuts;
mod delays;
mod detours;
mod drafts;
mod faulty_holders;
mod hostile;
mod known_issues;
mod liars;
mod loss;
mod notices;
mod paths;
mod placement;
mod planted_bugs;
mod prefill;
mod public_repairs;
mod reasons;
mod recovery;
mod replays;
mod reuse;
mod room;
mod routes;
mod scale;
mod shards;
mod shortages;
mod sole_holders;
mod stories;
mod storms;
mod story;
mod thin_uplinks;
mod waits;
mod witnesses;

use relay_lab::fuzz;
use relay_lab::scenario::Scenario;
use relay_lab::sim::{Options, Simulation};

const SMOKE: &str = include_str!("../../../../scenarios/smoke.toml");

/// With churn, and peers enough for several shards.
fn history_bytes(seed: u64, threads: usize) -> Vec<u8> {
    let churn = "churn={ median_uptime_s = 60, exits = { crash = 1, vanish = 1, leave = 1 } }";
    let settings = [format!("seed={seed}"), "peers.0.count=128".into(), churn.into()];
    let scenario = Scenario::parse(SMOKE, &settings).unwrap();
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
    let history = pool.install(|| Simulation::new(&scenario, &Options::default()).unwrap().finish());
    let mut bytes = Vec::new();
    history.write_to(&mut bytes).unwrap();
    bytes
}

#[test]
fn one_seed_gives_one_history_on_any_number_of_cores() {
    let first = history_bytes(1, 1);
    assert!(first == history_bytes(1, 3));
    assert!(first != history_bytes(2, 1));
}

#[test]
fn every_session_outlives_storms_on_machines_that_run_late() {
    let options = |late, liars| fuzz::Options { late, liars, ..storms::ordinary() };
    let first_token_ms = |late| {
        let sessions = fuzz::trial(0, &options(late, false)).unwrap().history.sessions;
        sessions.iter().filter_map(|session| session.tokens.first()).map(|token| token.ms).collect::<Vec<_>>()
    };
    assert_ne!(first_token_ms(true), first_token_ms(false));
    for liars in [false, true] {
        storms::are_outlived(0..60, &options(true, liars));
    }
}

#[test]
fn every_session_outlives_a_few_hundred_random_storms() {
    storms::are_outlived(0..300, &storms::ordinary());
}
