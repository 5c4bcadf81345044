//! A verified session with one chain, and a witness for each hop, among honest peers.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use relay_lab::history::{End, Hop, Ms, NoticeKind};
use relay_lab::scenario::Fault;
use relay_lab::sim::Tap;
use relay_protocol::Computed;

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

#[test]
fn a_witness_that_is_to_replace_a_leaving_hop_goes_on_while_the_hop_before_it_catches_up() {
    let settings = [&["expect.verified=true", "peers.3.position_ms=0.3"], LONG].concat();
    let mut story = Story::following(without_standbys(), &[[0, 8], [0, 4], [4, 8], [0, 4]], &settings);
    story.run_until_delivered(100);
    assert_eq!(story.session().routes.last().unwrap().chain.len(), 1);
    story.strike_server_of(0, Fault::Leave);
    let mut delivered = 100;
    while story.session().routes.last().unwrap().chain.len() == 1 {
        delivered += 1;
        story.run_until_delivered(delivered);
    }
    let meanwhile = &story.session().tokens[99..];
    assert!(meanwhile.last().unwrap().ms - meanwhile[0].ms > 3000, "{meanwhile:?}");
    assert!(pause_ms(meanwhile) < 1000, "{} ms", pause_ms(meanwhile));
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
