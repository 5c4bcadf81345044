//! A swarm that has split into cells.

use relay_lab::fuzz;
use relay_lab::history::Role;
use relay_lab::scenario::Fault;
use relay_protocol::Strategy;

use crate::story::Story;

/// A crowd that holds the first half of the model and splits into about eight cells, and two that hold the second.
fn two_holders_beside(crowd: u32, seed: u64) -> Story {
    let strategy = Strategy { cell_size: crowd / 5, ..Strategy::default() };
    let settings = [format!("seed={seed}"), format!("peers.0.count={crowd}")];
    Story::following(strategy, &[[0, 4], [4, 8], [4, 8]], &settings.each_ref().map(String::as_str))
}

#[test]
fn a_session_finds_the_last_holder_and_then_a_new_one_in_whichever_cell() {
    for seed in 1..=6 {
        let mut story = two_holders_beside(100, seed);
        story.run_until_delivered(20);
        story.strike_server_of(4, Fault::Vanish);
        story.run_until_delivered(100);
        story.strike_server_of(4, Fault::Crash);
        assert_eq!(story.run_until_no_holder(), [4, 8]);
        story.add_peer([4, 8]);
        story.ends_well();
    }
}

#[test]
fn no_node_keeps_the_whole_swarm() {
    let mut story = two_holders_beside(400, 1);
    story.run_until_delivered(200);
    let (history, violations) = story.judge();
    assert_eq!(violations, []);
    assert!(history.upkeep.iter().any(|node| node.role == Role::Client));
    assert!(history.upkeep.iter().all(|node| node.cards < 200), "{:?}", history.upkeep);
}

#[test]
fn every_session_outlives_random_storms_in_tiny_cells() {
    let options = fuzz::Options { strategy: vec!["cell_size=4".into()], ..fuzz::Options::default() };
    let failures = fuzz::run(0..100, &options).unwrap();
    assert!(failures.is_empty(), "{failures:#?}");
}
