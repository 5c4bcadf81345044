//! Waits of over 10 s that verifying by default still causes among honest peers.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use relay_lab::link::Nanos;
use relay_lab::scenario::Fault;
use relay_lab::sim::{Mischief, Tap};
use relay_lab::world::Node;
use relay_protocol::{Message, Request, Role, Strategy};

use crate::story::{Story, pause_ms};

const FRONT: [u16; 2] = [0, 4];
const BACK: [u16; 2] = [4, 8];

struct ByDefault;

impl Tap for ByDefault {
    fn request(&mut self, request: &mut Request) {
        request.trusts_sole_holders = true;
    }
}

fn story(pins: &[[u16; 2]], settings: &[&str], of_peer: impl Fn(usize) -> String) -> Story {
    let of_peers = Vec::from_iter((0..pins.len()).map(|nth| format!("peers.{nth}.{}", of_peer(nth))));
    let mut all = vec!["expect={ verified = true, capacity_stalls = true }"];
    all.extend(settings.iter().copied().chain(of_peers.iter().map(String::as_str)));
    let mut story = Story::unstarted(Strategy::default(), pins, &all).tapped(ByDefault).started();
    story.run_until_delivered(20);
    story
}

/// One answer, whose replay takes a peer 16 s.
fn dear_to_replay(pins: &[[u16; 2]]) -> Story {
    let load =
        ["load.prompt_tokens={ median = 2000, sigma = 0, max = 2000 }", "load.output_tokens=[1800, 1800]"];
    let caches = Vec::from_iter((0..pins.len()).map(|nth| format!("peers.{nth}.cache_positions=16384")));
    let settings = Vec::from_iter(load.into_iter().chain(caches.iter().map(String::as_str)));
    story(pins, &settings, |_| "position_ms=2".into())
}

fn longest_pause_ms(story: Story) -> i64 {
    let sessions = story.judge().0.sessions;
    sessions.iter().filter(|it| it.tokens.len() > 1).map(|it| pause_ms(&it.tokens)).max().unwrap()
}

#[test]
fn a_verified_answer_with_a_third_holder_to_spare_outlives_any_loss_in_time() {
    for nth in 0..3 {
        let mut story = dear_to_replay(&[FRONT, FRONT, FRONT, BACK, BACK, BACK]);
        story.simulation.run_for(40.0);
        let holder = story.simulation.director().holders_of(4).nth(nth).unwrap();
        story.simulation.strike(holder, Fault::Crash);
        assert!(longest_pause_ms(story) < 10_000, "both chains have started again");
    }
}

/// No reserve could repair the long answer. The short one must have room for both its chains on the holder that a loss leaves.
#[test]
fn an_answer_that_two_holders_can_cache_only_once_each_leaves_half_of_the_rest_to_others() {
    struct SecondPrompt(Option<usize>, usize);

    impl Tap for SecondPrompt {
        fn request(&mut self, request: &mut Request) {
            request.trusts_sole_holders = true;
            if let Some(length) = self.0.replace(self.1) {
                request.prompt.truncate(length);
                request.max_tokens = 5;
            }
        }
    }

    let settings = [
        "expect={ verified = true }",
        "load.prompt_tokens={ median = 2600, sigma = 0, max = 2600 }",
        "load.output_tokens=[800, 800]",
        "events=[{ at_s = 0, do = 'surge', sessions = 1, for_s = 0 }, { at_s = 10, do = 'surge', sessions = 1, for_s = 0 }]",
        "peers.0.step_ms=20",
    ];
    let tokens = [8, 400].map(|length| {
        let story = Story::unstarted(Strategy::default(), &[FRONT, FRONT, BACK, BACK], &settings);
        let mut story = story.tapped(SecondPrompt(None, length)).started();
        story.simulation.run_for(15.0);
        Vec::from_iter(story.judge().0.sessions.iter().map(|it| it.tokens.len()))
    });
    assert_eq!(tokens, [[800, 5], [800, 0]]);
}

#[test]
fn six_long_answers_with_one_holder_to_spare_outlive_a_loss_in_time() {
    let pins = [FRONT, FRONT, FRONT, BACK, BACK, BACK];
    let load = [
        "load.prompt_tokens={ median = 2200, sigma = 0, max = 2200 }",
        "load.output_tokens=[1800, 1800]",
        "events.0.sessions=6",
        "events.0.for_s=90",
    ];
    let caches = Vec::from_iter((0..pins.len()).map(|nth| format!("peers.{nth}.cache_positions=65536")));
    let settings = Vec::from_iter(load.into_iter().chain(caches.iter().map(String::as_str)));
    assert!(longest_pause_ms(story(&pins, &settings, |_| "position_ms=1".into())) < 10_000, "with no fault");
    for fault in [Fault::Crash, Fault::Leave] {
        let mut story = story(&pins, &settings, |_| "position_ms=1".into());
        story.simulation.run_for(110.0);
        story.strike_server_of(4, fault);
        assert!(longest_pause_ms(story) < 10_000, "the spare holder was behind");
    }
}

#[test]
fn a_sole_holder_that_leaves_hands_its_answer_to_holders_that_have_joined() {
    // One heir needs a minute to catch up with both chains, and a crash gives it no further time.
    for (pins, after_s, fault) in [
        (&[FRONT, FRONT, BACK][..], 40.0, Fault::Leave),
        (&[FRONT, FRONT, BACK], 70.0, Fault::Crash),
        (&[FRONT, BACK], 40.0, Fault::Crash),
    ] {
        let mut story = dear_to_replay(pins);
        (0..3).for_each(|_| story.add_peer(BACK));
        story.simulation.run_for(after_s);
        story.strike_server_of(4, fault);
        let pause_ms = longest_pause_ms(story);
        assert!(pause_ms < 10_000, "nothing was handed over: {pause_ms} ms after {fault:?} among {pins:?}");
    }
}

struct SeesStandby(Arc<AtomicBool>);

impl Tap for SeesStandby {
    fn send(&mut self, _: Node, _: Node, message: &Message) -> Option<(Nanos, Mischief)> {
        if matches!(message, Message::Spec(spec) if spec.role == Role::Standby) {
            self.0.store(true, Ordering::Relaxed);
        }
        None
    }
}

#[test]
fn a_holder_that_joins_a_sole_one_stands_by_within_six_seconds_whenever_it_comes() {
    for after_s in [0.0, 3.0, 6.0, 9.0, 12.0] {
        let has_standby = Arc::default();
        let mut story = dear_to_replay(&[FRONT, BACK]).tapped(SeesStandby(Arc::clone(&has_standby)));
        story.simulation.run_for(after_s);
        story.add_peer(BACK);
        story.simulation.run_until(|it| it.director().holders_of(4).count() == 2);
        story.simulation.run_for(6.0);
        assert!(has_standby.load(Ordering::Relaxed), "none for a holder that came after {after_s} s");
    }
}

#[test]
fn verified_answers_that_unequal_holders_let_in_outlive_the_loss_of_a_large_one() {
    let load = [
        "load.prompt_tokens={ median = 500, sigma = 0, max = 500 }",
        "load.output_tokens=[500, 500]",
        "events.0.sessions=8",
        "events.0.for_s=8",
        "network.rtt_ms=[[100]]",
        "peers.0.step_ms=8",
        "peers.1.step_ms=8",
        "peers.2.step_ms=8",
    ];
    for caches in [[8192, 8192, 2048], [8192, 8192, 1100], [16384, 6144, 3072], [8192, 8192, 4096]] {
        let mut story = story(&[[0, 8]; 3], &load, |nth| format!("cache_positions={}", caches[nth]));
        story.simulation.run_for(12.0);
        let large = story.simulation.director().holders_of(0).next().unwrap();
        story.simulation.strike(large, Fault::Crash);
        assert!(longest_pause_ms(story) < 10_000, "no room was kept in {caches:?}");
    }
}

#[test]
fn so_do_they_however_their_chains_are_paired() {
    let swarms: [&[u32]; 4] =
        [&[8192, 8192, 2048, 2048], &[8192, 8192, 2048, 2048, 2048], &[8192, 8192, 4096, 4096], &[8192; 4]];
    for caches in swarms {
        // The two large holders are the quickest, so the first answers take both, and later ones neither.
        let speed = |nth| format!("peers.{nth}.step_ms={}", if nth < 2 { 8 } else { 24 });
        let speeds = Vec::from_iter((0..caches.len()).map(speed));
        let mut settings = vec![
            "load.prompt_tokens={ median = 500, sigma = 0, max = 500 }",
            "load.output_tokens=[500, 500]",
            "events.0.sessions=16",
            "events.0.for_s=16",
            "network.rtt_ms=[[100]]",
        ];
        settings.extend(speeds.iter().map(String::as_str));
        let mut story =
            story(&vec![[0, 8]; caches.len()], &settings, |nth| format!("cache_positions={}", caches[nth]));
        story.simulation.run_for(16.0);
        let large = story.simulation.director().holders_of(0).next().unwrap();
        story.simulation.strike(large, Fault::Crash);
        assert!(longest_pause_ms(story) < 10_000, "no room was kept in {caches:?}");
    }
}
