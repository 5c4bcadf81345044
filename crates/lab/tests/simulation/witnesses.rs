//! A verified session with one chain, and a witness for each hop, among honest peers.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use relay_lab::check::Breach;
use relay_lab::history::{End, Hop, Ms, NoticeKind, Reason};
use relay_lab::scenario::Fault;
use relay_lab::sim::Tap;
use relay_protocol::Computed;

use crate::known_issues::runs;
use crate::story::{LONG, Story, TWO_OF_EACH, pause_ms, without_standbys};

const THREE_OF_EACH: &[[u16; 2]] = &[[0, 4], [0, 4], [0, 4], [4, 8], [4, 8], [4, 8]];

fn witnessed(pins: &[[u16; 2]], settings: &[&str]) -> Story {
    Story::with(pins, &[&["expect.verified=true"], settings].concat())
}

impl Story {
    fn witnesses(&self) -> &[Hop] {
        &self.session().witnesses.last().expect("the session has witnesses").chain
    }

    fn strike_witness_of(&mut self, block: u16, fault: Fault) {
        let witness = self.witnesses().iter().find(|it| (it.start..it.end).contains(&block)).unwrap();
        let node = self.simulation.director().nodes().find(|(_, spec)| spec.name == witness.peer).unwrap().0;
        self.simulation.strike(node, fault);
    }
}

/// The longest pause of a session whose history would take 4 s to cross a link, if it has its spares when it is struck.
fn pause_after(strike: impl FnOnce(&mut Story)) -> Ms {
    let mut story = witnessed(THREE_OF_EACH, LONG);
    story.run_until_delivered(500);
    strike(&mut story);
    pause_ms(&story.ends_well().tokens)
}

#[test]
fn a_lost_witness_is_replaced_as_quickly_as_a_lost_hop() {
    let slow = Fault::Slow { factor: 1000.0, for_s: 60.0 };
    for fault in [Fault::Crash, Fault::Vanish, Fault::Leave, Fault::Freeze { for_s: 20.0 }, slow] {
        for block in [0, 7] {
            let hop_ms = pause_after(|story| story.strike_server_of(block, fault));
            let witness_ms = pause_after(|story| story.strike_witness_of(block, fault));
            assert!(witness_ms <= hop_ms + 300, "{fault:?} in block {block}: {witness_ms} ms for {hop_ms}");
        }
    }
}

#[test]
fn a_lost_hop_leaves_its_witness_in_place_and_takes_its_spare() {
    let mut story = witnessed(THREE_OF_EACH, LONG);
    story.run_until_delivered(500);
    let before = story.witnesses().to_vec();
    story.strike_server_of(7, Fault::Crash);
    story.run_until_delivered(600);
    assert_eq!(story.witnesses(), before);
    assert!(pause_ms(&story.ends_well().tokens) < 1000);
}

#[test]
fn a_witness_is_cut_again_without_a_pause_once_its_hop_has_been_replaced_by_two() {
    let mut story = witnessed(&[[0, 8], [0, 8], [0, 4], [0, 4], [4, 8], [4, 8]], LONG);
    let ends = |chain: &[Hop]| Vec::from_iter(chain.iter().map(|it| it.end));
    story.run_until_delivered(400);
    assert_eq!(ends(story.witnesses()), [8]);
    let before = story.session().routes.len();
    story.strike_server_of(0, Fault::Crash);
    story.run_until_delivered(999);
    // The route may then move on to the peer that its old witness has left.
    let (routes, witnesses) = (&story.session().routes, &story.session().witnesses);
    let cuts = routes.iter().zip(witnesses).skip(before).map(|it| [it.0, it.1].map(|it| ends(&it.chain)));
    let since_cut_alike = cuts.skip_while(|cuts| *cuts != [[4, 8]; 2]).count();
    assert!((1..=2).contains(&since_cut_alike), "{routes:?} {witnesses:?}");
    assert_eq!(ends(story.witnesses()), [4, 8]);
    assert!(pause_ms(&story.ends_well().tokens[450..]) < 500);
}

/// The only hop has begun to leave. After it, the witness of blocks 4..8 is their one holder, and blocks 0..4 need a slow replay.
fn left_by_the_only_hop(setting: &str) -> Story {
    let settings = [&["expect.verified=true", "peers.3.position_ms=0.3", setting], LONG].concat();
    let mut story = Story::following(without_standbys(), &[[0, 8], [0, 4], [4, 8], [0, 4]], &settings);
    story.run_until_delivered(100);
    assert_eq!(story.session().routes.last().unwrap().chain.len(), 1);
    story.strike_server_of(0, Fault::Leave);
    story
}

#[test]
fn a_witness_that_is_to_replace_a_leaving_hop_goes_on_while_the_hop_before_it_catches_up() {
    let mut story = left_by_the_only_hop("expect.where_possible=true");
    let (witness, mut delivered) = (story.witnesses()[1].clone(), 100);
    while story.session().routes.last().unwrap().chain.len() == 1 {
        delivered += 1;
        story.run_until_delivered(delivered);
    }
    assert_eq!(story.session().routes.last().unwrap().chain[1], witness);
    let meanwhile = &story.session().tokens[99..];
    assert!(meanwhile.last().unwrap().ms - meanwhile[0].ms > 3000, "{meanwhile:?}");
    let pause_ms = pause_ms(&story.ends_well().tokens);
    assert!(pause_ms < 1000, "{pause_ms} ms");
}

#[test]
fn a_session_that_must_be_verified_stays_on_a_leaving_hop_to_the_last_and_then_waits_for_a_holder() {
    let mut story = left_by_the_only_hop("expect.capacity_stalls=true");
    // The peer serves for 8 s more.
    story.simulation.run_for(8.0);
    let (meanwhile, routes) = (&story.session().tokens[99..], &story.session().routes);
    assert!(meanwhile.last().unwrap().ms - meanwhile[0].ms > 7000 && routes.len() == 1, "{routes:?}");
    assert!(pause_ms(meanwhile) < 1000, "{} ms", pause_ms(meanwhile));
    story.simulation.run_for(20.0);
    let told = &story.session().notices.last().unwrap().kind;
    assert_eq!(*told, NoticeKind::Stalled { reason: Reason::Capacity, blocks: Some([4, 8]) });
    assert!(pause_ms(&story.session().tokens) < 10_000);
    story.add_peer([4, 8]);
    story.simulation.run_until(|simulation| simulation.director().holders_of(4).count() == 2);
    story.expect_token_within(10.0);
    let (history, violations) = story.judge();
    // The checker adds the replays before and after the stall, and each takes over 5 s.
    assert!(violations.iter().all(|it| it.kind == Breach::LongWait), "{violations:?}");
    assert!(history.sessions[0].end == End::Done && history.sessions[0].unverified.is_empty());
}

#[test]
fn a_leaving_witness_that_has_no_spare_is_replaced_before_it_goes() {
    for block in [0, 7] {
        let settings = [&["expect.verified=true"], LONG].concat();
        let mut story = Story::following(without_standbys(), THREE_OF_EACH, &settings);
        story.run_until_delivered(100);
        story.strike_witness_of(block, Fault::Leave);
        let pause_ms = pause_ms(&story.ends_well().tokens);
        assert!(pause_ms < 500, "{pause_ms} ms in block {block}");
    }
}

#[test]
fn a_witness_across_a_new_hop_s_end_gives_way_to_the_only_other_holder_of_some_blocks() {
    let pins = [[0, 8], [0, 2], [2, 8], [0, 4], [0, 8]];
    let settings = ["expect.verified=true", "peers.3.step_ms=10", "peers.4.step_ms=80"];
    let mut story = Story::following(without_standbys(), &pins, &settings);
    let ends = |chain: &[Hop]| Vec::from_iter(chain.iter().map(|it| it.end));
    let route_ends = |story: &Story| ends(&story.session().routes.last().unwrap().chain);
    story.run_until_delivered(50);
    assert_eq!((route_ends(&story), ends(story.witnesses())), (vec![8], vec![2, 8]));
    story.strike_server_of(0, Fault::Crash);
    while route_ends(&story) == [8] {
        assert!(story.simulation.run_for(0.01));
    }
    assert_eq!((route_ends(&story), ends(story.witnesses())), (vec![4, 8], vec![2, 8]));
    // The route's second hop is then on the only peer that could be a witness of its first.
    story.strike_witness_of(0, Fault::Crash);
    story.simulation.run_for(1.0);
    story.expect_token_within(2.0);
    story.ends_well();
}

/// Counts the positions that peers compute for sessions.
struct Meter(Arc<AtomicU32>);

impl Tap for Meter {
    fn computed(&mut self, computed: &Computed) {
        let Computed::Batch(jobs) = computed else { return };
        let positions = jobs.iter().filter(|job| job.slot.is_replica()).map(|job| job.positions);
        self.0.fetch_add(positions.sum(), Ordering::Relaxed);
    }
}

#[test]
fn a_newcomer_that_finds_no_room_for_a_witness_is_refused_before_anything_is_computed() {
    let computed = Arc::new(AtomicU32::new(0));
    let story = witnessed(TWO_OF_EACH, &["peers.3.cache_positions=16"]).tapped(Meter(computed.clone()));
    let session = story.judge().0.sessions.swap_remove(0);
    assert!(session.end == End::Refused && session.routes.is_empty(), "{session:?}");
    assert_eq!(computed.load(Ordering::Relaxed), 0);
}

#[test]
fn a_prompt_s_progress_is_that_of_its_witness_if_that_is_slower() {
    let session = witnessed(TWO_OF_EACH, &[LONG[0], "peers.3.position_ms=2"]).ends_well();
    let first_ms = session.tokens[0].ms - session.asked_ms;
    assert!(first_ms > 20_000, "{first_ms} ms");
    let mut told = 0;
    for notice in &session.notices {
        if let NoticeKind::Progress { done, total } = notice.kind {
            let share = (notice.ms - session.asked_ms) as f32 / first_ms as f32;
            assert!(
                (done as f32 / total as f32 - share).abs() < 0.25,
                "{done} of {total} at {share} of the time"
            );
            told += 1;
        }
    }
    assert!(told >= 8);
}

#[test]
fn a_long_prompt_does_not_wait_for_a_witness_s_thin_uplink() {
    let session = witnessed(TWO_OF_EACH, &[LONG[0], "peers.1.up_mbit=10"]).ends_well();
    let first_ms = session.tokens[0].ms - session.asked_ms;
    assert!(first_ms < 20_000, "{first_ms} ms, where that link would take 40 s");
}

/// With witnesses and spares on those two, about six of each run's 80 do. That none may is a known issue's test.
#[test]
fn few_of_a_herd_wait_long_when_the_two_peers_that_all_prefer_vanish_together() {
    let runs = runs(include_str!("known_issues/worlds/verified-herd.toml")).take(4);
    let late = Vec::from_iter(runs.map(|run| run.count(Breach::LongWait)));
    assert!(late.iter().sum::<usize>() <= late.len(), "{late:?}");
}
