//! A session pays the delay, bandwidth and compute that `docs/SCENARIOS.md` says.
//!
//! Each test makes one cost dwarf the rest, in a chain so short that no design can avoid it.

use relay_lab::check::Promise;
use relay_lab::history::PeerState;
use relay_lab::scenario::Fault;

use crate::story::{Story, pace_ms};

const FREE: [&str; 7] = [
    "network.rtt_ms=[[0.01]]",
    "network.jitter=0",
    "model.position_bytes=1",
    "peers.0.step_ms=0",
    "peers.0.position_ms=0",
    "peers.1.step_ms=0",
    "peers.1.position_ms=0",
];

/// Two peers of four blocks each, with only these costs.
fn story(costs: &[&str]) -> Story {
    Story::with(&[[0, 4], [4, 8]], &[&FREE[..], costs].concat())
}

#[test]
fn each_block_takes_its_step_and_each_position_its_share() {
    let session = story(&["peers.0.step_ms=20", "peers.0.position_ms=5"]).ends_well();
    assert_eq!(pace_ms(&session.tokens), 4 * (20 + 5));
    assert!(session.tokens[0].ms >= 4 * (20 + 32 * 5), "the prompt has 32 positions");
}

#[test]
fn each_position_pays_for_the_context_before_it() {
    let session = story(&["peers.0.context_ms=250"]).ends_well();
    // Four blocks at 0.25 ms make 1 ms for each earlier position. Token 100 follows from position 131.
    let wait = session.tokens[100].ms - session.tokens[99].ms;
    assert!((131..=132).contains(&wait), "{wait} ms");
    assert!(session.tokens[0].ms >= (0..32).sum(), "the prompt's positions pay for each other");
}

#[test]
fn a_slow_spell_multiplies_compute_and_ends() {
    let mut story = story(&["peers.0.step_ms=10"]);
    story.run_until_delivered(1);
    story.strike_server_of(0, Fault::Slow { factor: 3.0, for_s: 6.0 });
    story.simulation.run_for(5.0);
    assert_eq!(pace_ms(&story.session().tokens), 3 * 4 * 10);
    assert_eq!(pace_ms(&story.ends_well().tokens), 4 * 10);
}

#[test]
fn each_message_pays_half_the_round_trip() {
    // A token takes two legs in a ring, three if relayed, and four if each hop goes through the client.
    let pace = pace_ms(&story(&["network.rtt_ms=[[100]]"]).ends_well().tokens);
    assert!([100, 150, 200].contains(&pace), "{pace} ms");
}

#[test]
fn an_activation_is_charged_its_position_bytes() {
    // 100 ms a position. The first peer sends each on once, and perhaps once more for the client to save.
    let costs = ["model.position_bytes=12500", "peers.0.up_mbit=1", "load.prompt_tokens.max=1"];
    let pace = pace_ms(&story(&costs).ends_well().tokens);
    assert!((100..=210).contains(&pace), "{pace} ms");
}

#[test]
fn blocks_are_served_only_once_loaded() {
    let start_to_serving = |load_s| {
        let (history, _) = story(&[load_s]).judge();
        let when =
            |state| history.peers.iter().find(|line| line.peer == "p0" && line.state == state).unwrap().ms;
        when(PeerState::Serving) - when(PeerState::Loading)
    };
    assert_eq!(start_to_serving("peers.0.load_s=2.5") - start_to_serving("peers.0.load_s=0"), 4 * 2500);
}

#[test]
fn a_lie_corrupts_a_session_that_has_no_second_opinion() {
    let mut story = Story::new(&[[0, 8]]);
    story.run_until_delivered(20);
    story.strike_server_of(0, Fault::Lie { for_s: 0.5 });
    assert!(story.judge().1.iter().any(|violation| violation.promise == Promise::Exact));
}
