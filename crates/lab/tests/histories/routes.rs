//! Routes that name the peers which the tokens came through, and routes that cannot.
//!
//! A pass takes at least 30.2 ms through `front` and `back`, and 55.2 ms through `front` and `spare` in the west.

use relay_lab::check::false_routes;
use relay_lab::history::{Fault, FaultKind, Ms, PeerState};

use crate::story::Story;

/// A token every 50 ms, from 1 s to 11 s.
fn streaming() -> Story {
    let mut story = Story::new();
    story.session(0, &(1_000..=11_000).step_by(50).collect::<Vec<_>>());
    story
}

/// When the route was first seen to be false.
fn caught(story: &Story) -> Option<Ms> {
    false_routes(&story.scenario, &story.history).first().map(|violation| violation.ms)
}

#[track_caller]
fn assert_caught_within(story: &Story, from: Ms, until: Ms) {
    assert!(caught(story).is_some_and(|ms| (from..=until).contains(&ms)), "{:?}", caught(story));
}

#[test]
fn a_true_route_passes() {
    assert_eq!(caught(&streaming()), None);
    assert_eq!(caught(streaming().crashes(2_000, "spare").cut(0, 20_000, &[], &["west"])), None);
}

#[test]
fn tokens_do_not_come_through_a_peer_that_is_down_frozen_moved_or_cut_off() {
    assert_caught_within(streaming().crashes(5_000, "back"), 5_000, 5_400);
    assert_caught_within(streaming().change(5_000, "back", PeerState::Frozen, [0, 0]), 5_000, 5_400);
    assert_caught_within(streaming().serves(5_000, "back", [13, 24]), 5_000, 5_400);
    assert_caught_within(streaming().cut(5_000, 9_000, &["back"], &[]), 5_000, 5_400);
}

#[test]
fn tokens_that_were_already_past_a_lost_peer_still_arrive() {
    assert_eq!(caught(streaming().crashes(10_900, "back")), None);
}

#[test]
fn tokens_may_be_held_up_in_the_queue_of_a_shared_core() {
    let mut story = streaming();
    story.crashes(5_000, "back").history.run.core_queue_max_ms = Some(1_000);
    assert_caught_within(&story, 7_000, 7_400);
}

#[test]
fn a_route_does_not_name_a_dead_peer_while_the_old_one_still_serves() {
    let mut story = streaming();
    story.serves(0, "heir", [12, 24]).routed(5_000, "heir");
    assert_eq!(caught(&story), None);
    assert_caught_within(story.crashes(2_000, "heir"), 5_000, 5_400);
}

#[test]
fn tokens_come_no_faster_than_the_named_chain_could_give_them() {
    assert_caught_within(streaming().routed(2_000, "spare"), 2_000, 11_000);
    let mut story = streaming();
    let kind = FaultKind::Slow { factor: 10.0 };
    story.history.faults.push(Fault { ms: 5_000, until_ms: 9_000, peer: "back".into(), kind });
    assert_caught_within(&story, 5_000, 5_500);
}

#[test]
fn tokens_that_were_computed_while_the_client_was_held_up_may_come_at_once() {
    let burst = |tokens| {
        let mut story = Story::new();
        story.session(0, &[&[100][..], &vec![9_000; tokens]].concat());
        story
    };
    assert_eq!(caught(&burst(32)), None);
    assert_eq!(caught(&burst(100)), Some(9_000));
    assert_eq!(caught(burst(32).crashes(200, "back")), Some(9_000));
}

#[test]
fn every_token_has_a_route_and_every_route_passes_each_block_once() {
    assert_eq!(caught(streaming().with(|session| session.routes[0].ms = 1_001)), Some(1_000));
    assert_eq!(caught(streaming().with(|session| session.routes[0].chain[1].start = 11)), Some(0));
    assert_eq!(caught(streaming().with(|session| _ = session.routes[0].chain.pop())), Some(0));
}

#[test]
fn a_token_that_a_cut_held_back_may_arrive_as_it_heals() {
    let arrives_at = |ms| {
        let mut story = Story::new();
        story.session(0, &[ms]).with(|session| session.routes.clear()).routed(0, "spare");
        caught(story.cut(50, 4_000, &[], &["west"]))
    };
    assert_eq!((arrives_at(4_000), arrives_at(3_990)), (None, Some(3_990)));
}

#[test]
fn the_named_chain_of_a_verified_session_may_be_ahead_of_its_witness() {
    let mut story = streaming();
    story.crashes(5_000, "back").scenario.expect.verified = true;
    assert_caught_within(&story, 5_000 + 64 * 50, 5_400 + 64 * 50);
}

#[test]
fn tokens_that_a_short_cut_held_back_may_come_at_once() {
    let burst = |is_cut: bool| {
        let mut story = Story::new();
        story.scenario.model.position_bytes = 64;
        story.scenario.network.rtt_ms[0][1] = 200.0;
        story.session(0, &(100..=5_000).step_by(50).chain([5_190; 11]).collect::<Vec<_>>());
        if is_cut {
            story.cut(5_010, 5_190, &["front", "back"], &[]);
        }
        caught(&story)
    };
    assert_eq!([true, false].map(burst), [None, Some(5_190)]);
}

#[test]
fn tokens_may_queue_on_a_lossy_path_only_if_the_last_hop_is_in_another_region() {
    let is_caught = |(loss, last, until): (f64, &str, i64)| {
        let mut story = Story::new();
        story.scenario.network.loss = loss;
        story.session(0, &(1_000..=until).step_by(60).collect::<Vec<_>>());
        story.with(|session| session.routes.clear()).routed(0, last);
        caught(story.crashes(5_000, last)).is_some()
    };
    let cases =
        [(0.0, "spare", 6_000), (0.003, "spare", 6_000), (0.003, "back", 6_000), (0.003, "spare", 8_000)];
    assert_eq!(cases.map(is_caught), [true, false, true, true]);
}

#[test]
fn a_simulation_that_saw_no_token_go_astray_is_still_held_to_its_peers_speed() {
    let is_caught = |(first, every): (Ms, usize)| {
        let mut story = Story::new();
        story.session(0, &(first..first + 30_000).step_by(every).collect::<Vec<_>>());
        story.history.run.strays = Some(Vec::new());
        caught(&story).is_some()
    };
    // A long wait for the first token does not pay for all the rest.
    let cases = [(100, 31), (100, 28), (20, 50), (20_000, 31), (20_000, 28)];
    assert_eq!(cases.map(is_caught), [false, true, true, false, true]);
}
