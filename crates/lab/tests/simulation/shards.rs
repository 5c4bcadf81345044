//! A swarm that has split into shards.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use relay_lab::fuzz;
use relay_lab::history::{PeerState, Role};
use relay_lab::link::Nanos;
use relay_lab::scenario::{Fault, Scenario};
use relay_lab::sim::{Mischief, Options, Simulation, Tap};
use relay_lab::world::{Node, RunOptions};
use relay_protocol::{Message, Strategy};

use crate::storms;
use crate::story::Story;

/// A crowd that holds the first half of the model and splits into about eight shards, and two that hold the second.
fn two_holders_beside(crowd: u32, seed: u64) -> Story {
    let strategy = Strategy { shard_size: crowd / 5, ..Strategy::default() };
    let settings = [format!("seed={seed}"), format!("peers.0.count={crowd}")];
    Story::following(strategy, &[[0, 4], [4, 8], [4, 8]], &settings.each_ref().map(String::as_str))
}

#[test]
fn a_session_finds_the_last_holder_and_then_a_new_one_in_whichever_shard() {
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
    assert!(history.upkeep.iter().all(|node| node.adverts < 200), "{:?}", history.upkeep);
}

/// Notes the depths of the shards that answer surveys.
#[derive(Clone, Default)]
struct Depths(Arc<Mutex<BTreeSet<u8>>>);

impl Tap for Depths {
    fn send(&mut self, _: Node, _: Node, message: &Message) -> Option<(Nanos, Mischief)> {
        if let Message::SyncReply { depth, .. } = message {
            self.0.lock().unwrap().insert(*depth);
        }
        None
    }
}

fn depths(story: &mut Story) -> Vec<u8> {
    let depths = Depths::default();
    story.simulation.set_tap(Some(Box::new(depths.clone())));
    story.simulation.run_for(2.0);
    story.simulation.set_tap(None);
    depths.0.lock().unwrap().iter().copied().collect()
}

#[test]
fn shards_merge_again_when_the_swarm_shrinks_and_a_session_lives_through_it() {
    let settings = ["peers.0.count=200", "load.output_tokens=[4000, 4000]"];
    let strategy = Strategy { shard_size: 80, ..Strategy::default() };
    let mut story = Story::following(strategy, &[[0, 4], [4, 8], [4, 8]], &settings);
    assert_eq!(depths(&mut story), [2]);
    let crowd: Vec<Node> = story.simulation.director().holders_of(0).skip(20).collect();
    crowd.into_iter().for_each(|peer| story.simulation.strike(peer, Fault::Crash));
    story.simulation.run_for(220.0);
    assert_eq!(depths(&mut story), [0]);
    story.ends_well();
}

#[test]
fn every_session_outlives_random_storms_in_tiny_shards() {
    let options = fuzz::Options { strategy: vec!["shard_size=4".into()], ..storms::ordinary() };
    storms::are_outlived(0..100, &options);
}

#[test]
fn a_new_client_waits_for_its_own_shard_and_does_not_collect_the_others() {
    let strategy = Strategy { shard_size: 60, ..Strategy::default() };
    let settings = ["peers.0.count=100", "peers.1.count=100", "clients.0.count=20", "events.0.sessions=20"];
    let history = Story::following(strategy, &[[0, 4], [4, 8]], &settings).judge().0;
    let clients = history.upkeep.iter().filter(|node| node.role == Role::Client);
    let most = clients.map(|client| client.adverts).max();
    assert!(most.is_some_and(|most| most < 80), "{most:?}");
}

fn assert_small_shards_rest(seed: u64, redraw: u64) {
    let scenario =
        Scenario::parse(include_str!("worlds/small-shards.toml"), &[format!("seed={seed}")]).unwrap();
    let run = RunOptions { strategy: Strategy { shard_size: 102, ..Strategy::default() }, settle_s: None };
    let history =
        Simulation::new(&scenario, &Options { run, redraw, ..Options::default() }).unwrap().finish();
    let moves = history.peers.iter().filter(|it| it.ms > 60_000 && it.state == PeerState::Loading);
    assert_eq!(moves.count(), 0, "seed {seed}: peers still move");
}

#[test]
fn peers_in_shards_of_fifty_stop_moving() {
    (1..=2).for_each(|seed| assert_small_shards_rest(seed, crate::known_issues::redraw()));
}

// Known issue: journal/bugs/placement-peers-that-differ-on-their-shard-keep-moving.md
#[test]
#[should_panic(expected = "peers still move")]
fn so_do_peers_that_differ_on_whether_their_shard_has_split() {
    assert_small_shards_rest(12, 0);
}
