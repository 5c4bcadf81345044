//! The protocol is free of scale: a healthy world stays healthy however fast or slow it is.
//!
//! These tests read what users were told, and not the lab's fixed time limits, which a slow enough world must break.
//!
//! One notice is owed even in a healthy world. Where a token can come within 5 s, promise 4 wants to hear of any that does not.

use relay_lab::check::{Promise, check};
use relay_lab::history::{End, History, Ms, Notice, Reason, Session};
use relay_lab::scenario::Scenario;
use relay_lab::sim::{Options, Simulation};

use crate::SMOKE;

const DUE_AFTER: Ms = 4_500;

/// `smoke.toml` without its faults, in which work and sending take `slowdown` times as long, and so does the run.
fn healthy_world(seed: u64, slowdown: f64) -> Scenario {
    let mut world = Scenario::parse(SMOKE, &["events=[]".into(), format!("seed={seed}")]).unwrap();
    for class in &mut world.peers {
        (class.step_ms, class.position_ms) = (class.step_ms * slowdown, class.position_ms * slowdown);
        (class.up_mbit, class.down_mbit) = (class.up_mbit / slowdown, class.down_mbit / slowdown);
    }
    for class in &mut world.clients {
        (class.up_mbit, class.down_mbit) = (class.up_mbit / slowdown, class.down_mbit / slowdown);
    }
    // Round trips do not shrink, so a shorter run would hardly hold one whole session.
    [world.warmup_s, world.measure_s, world.tail_s] =
        [9.0 * slowdown, 12.0 * slowdown.max(1.0), 9.0 * slowdown];
    world
}

/// The same, with round trips scaled too.
fn distant_world(seed: u64, slowdown: f64) -> Scenario {
    let mut world = healthy_world(seed, slowdown);
    world.network.rtt_ms.iter_mut().flatten().for_each(|rtt_ms| *rtt_ms *= slowdown);
    world
}

/// The same as [`healthy_world`], with a model and peers twice as large. Slowed a hundredfold, it needs over 5 s for any token.
fn large_world(seed: u64, slowdown: f64) -> Scenario {
    let mut world = healthy_world(seed, slowdown);
    (world.model.blocks, world.peers[0].span) = (48, Some([10, 16]));
    [world.warmup_s, world.measure_s, world.tail_s] = [world.warmup_s, 2.0 * world.measure_s, world.tail_s];
    world
}

/// Whether `notice` says that a token is slow, no sooner than it must to be within the promised 5 s.
fn is_owed(_: &History, session: &Session, notice: &Notice) -> bool {
    let last_token = session.tokens.iter().rfind(|token| token.ms < notice.ms);
    notice.reason() == Some(Reason::Capacity)
        && last_token.is_some_and(|token| notice.ms - token.ms >= DUE_AFTER)
}

fn sees_no_stall_refusal_or_repair(world: fn(u64, f64) -> Scenario, slowdown: f64) {
    sees_no_refusal_and_no_stall_but(|_, _, _| false, world, slowdown);
}

/// A repair counts even if it is too short for a notice. A move to a better chain is none, and is allowed.
fn sees_no_refusal_and_no_stall_but(
    is_allowed: fn(&History, &Session, &Notice) -> bool,
    world: fn(u64, f64) -> Scenario,
    slowdown: f64,
) {
    for seed in 1..=3 {
        let world = world(seed, slowdown);
        let history = Simulation::new(&world, &Options::default()).unwrap().finish();
        for session in &history.sessions {
            let stall = session
                .notices
                .iter()
                .find(|notice| notice.reason().is_some() && !is_allowed(&history, session, notice));
            assert_eq!((stall, &session.error), (None, &None), "{} of seed {seed}", session.id);
            assert_eq!(
                session.spent.map_or(0.0, |it| it.repair_ms),
                0.0,
                "{} of seed {seed} was repaired",
                session.id
            );
        }
        let done = history.sessions.iter().filter(|session| session.end == End::Done).count();
        // One session for each slot in every 30 s, as the world's compute counts time.
        let due = f64::from(world.load.open_sessions) * world.end_s() / (30.0 * slowdown);
        assert!(done as f64 >= due.round(), "only {done} sessions of seed {seed} ended");
        let violations = check(&world, &history).unwrap();
        assert_eq!(violations.iter().find(|violation| violation.promise <= Promise::InOrder), None);
    }
}

/// The same, if a token in the session's region has shown that one can come so soon. That depends on whether its peers make a short chain.
fn is_owed_in_its_region(history: &History, session: &Session, notice: &Notice) -> bool {
    let neighbours = history.sessions.iter().filter(|it| it.region == session.region);
    is_owed(history, session, notice)
        && neighbours.flat_map(|it| it.tokens.windows(2)).any(|pair| pair[1].ms - pair[0].ms < DUE_AFTER)
}

#[test]
fn a_healthy_world_sees_no_stall_refusal_or_repair() {
    sees_no_stall_refusal_or_repair(healthy_world, 1.0);
}

#[test]
fn nor_does_it_with_compute_and_links_a_hundred_times_slower() {
    sees_no_stall_refusal_or_repair(large_world, 100.0);
}

#[test]
fn where_tokens_then_take_about_five_seconds_it_sees_only_the_notices_that_are_promised() {
    sees_no_refusal_and_no_stall_but(is_owed, healthy_world, 100.0);
}

#[test]
fn nor_with_round_trips_a_hundred_times_longer_as_well() {
    sees_no_refusal_and_no_stall_but(is_owed_in_its_region, distant_world, 100.0);
}

#[test]
fn nor_with_compute_and_links_ten_times_faster() {
    sees_no_stall_refusal_or_repair(healthy_world, 0.1);
    sees_no_stall_refusal_or_repair(distant_world, 0.1);
}
