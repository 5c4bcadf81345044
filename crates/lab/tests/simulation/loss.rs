//! Packets are lost between regions, so that a connection there carries a few Mbit/s whatever its links.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use relay_lab::link::Nanos;
use relay_lab::scenario::Fault;
use relay_lab::sim::{Mischief, Tap};
use relay_lab::world::Node;
use relay_protocol::Message;

use crate::story::{LONG, Story, TWO_OF_EACH, pause_ms, without_standbys};

/// The session's last blocks have two slow holders at home, and a fast one abroad. It begins once paths have been measured.
fn story(loss: f64) -> Story {
    let loss = format!("network.loss={loss}");
    let world = [
        "network.regions=['home', 'abroad']",
        "network.rtt_ms=[[20, 70], [70, 20]]",
        "network.real_transport=true",
        &loss,
        "events.0.at_s=60",
        "clients.0.regions=[1, 0]",
        "clients.0.up_mbit=10",
        "peers.0.regions=[1, 0]",
        "peers.0.count=4",
        "peers.1.regions=[1, 0]",
        "peers.1.count=2",
        "peers.1.step_ms=30",
        "peers.2.regions=[0, 1]",
        "peers.2.count=4",
    ];
    Story::following(without_standbys(), &[[0, 4], [4, 8], [4, 8]], &[&world, LONG].concat())
}

#[test]
fn a_prompt_and_a_replay_stay_off_a_lossy_path() {
    let mut story = story(0.003);
    story.run_until_delivered(20);
    story.strike_server_of(7, Fault::Crash);
    assert!(pause_ms(&story.ends_well().tokens) < 10_000);
}

#[test]
fn without_loss_a_prompt_crosses_to_a_faster_peer() {
    let mut story = story(0.0);
    story.run_until_delivered(1);
    let abroad = story.server_of(7);
    let (_, spec) = story.simulation.director().nodes().find(|&(node, _)| node == abroad).unwrap();
    assert_eq!(spec.region, 1);
}

#[test]
fn a_client_spreads_its_sessions_over_last_hops_that_are_far_away() {
    // All holders are abroad, and one is faster. One connection from there carries ten outputs a second, or three sessions.
    let world = [
        "network.regions=['home', 'abroad']",
        "network.rtt_ms=[[20, 200], [200, 20]]",
        "network.real_transport=true",
        "network.loss=0.003",
        "events.0.at_s=60",
        "events.0.sessions=8",
        "clients.0.regions=[1, 0]",
        "peers.0.regions=[0, 1]",
        "peers.0.step_ms=20",
        "peers.1.regions=[0, 1]",
        "peers.1.count=7",
        "peers.1.step_ms=35",
        "peers.2.regions=[1, 0]",
        "peers.2.step_ms=500",
        "peers.2.count=3",
    ];
    let mut story = Story::with(&[[0, 8], [0, 8], [0, 1]], &world);
    story.run_until_delivered(200);
    let (history, violations) = story.judge();
    assert!(violations.is_empty(), "{}", violations[0]);
    let slowest_ms = history.sessions.iter().map(|it| it.tokens[199].ms - it.tokens[0].ms).max().unwrap();
    assert!(slowest_ms / 199 < 450, "{} ms a token", slowest_ms / 199);
}

#[test]
fn a_swarm_in_one_region_sends_no_filler() {
    struct Count(Arc<AtomicUsize>);
    impl Tap for Count {
        fn send(&mut self, _: Node, _: Node, message: &Message) -> Option<(Nanos, Mischief)> {
            self.0.fetch_add(usize::from(matches!(message, Message::Filler(_))), Ordering::Relaxed);
            None
        }
    }

    let fillers = Arc::new(AtomicUsize::new(0));
    let mut story = Story::with(TWO_OF_EACH, LONG).tapped(Count(fillers.clone()));
    story.simulation.run_for(120.0);
    assert_eq!(fillers.load(Ordering::Relaxed), 0);
}
