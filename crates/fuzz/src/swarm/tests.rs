//! That the fuzzer has teeth, and one attack in full. None of these knows any message's shape.

use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::RngExt;

use super::*;

/// Plain sessions, long enough for standbys.
const UNVERIFIED: u8 = 1;
/// By then tokens flow, and every standby has been granted.
const WARM_UP: u32 = 60;

/// A client under attack by each peer in turn, in a chain of one hop and of two, with random kinds and forgeries.
fn trials(count: usize) -> impl Iterator<Item = (Attack, u8, Forgery)> {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    (0..count).map(move |trial| {
        let mut attack =
            Attack::new((trial % 2) as u8, UNVERIFIED, CLIENTS, some_peers((trial / 2 % 4) as u8));
        attack.pass(WARM_UP);
        (attack, rng.random(), Unstructured::new(&rng.random::<[u8; 32]>()).arbitrary().unwrap())
    })
}

#[test]
fn every_real_message_comes_back_from_its_tree() {
    for (attack, _, forgery) in trials(2) {
        let mut forger = Forger::new(&attack.traffic, 0, 0, forgery);
        for captured in attack.traffic.newest_first() {
            assert_eq!(captured.tree().build::<Message>(&mut forger).as_ref(), Some(captured.message()));
        }
    }
}

/// If this fails after messages have changed, forged activations no longer pass for real: see `shapes.rs`.
#[test]
fn a_peer_of_the_route_can_change_a_token_and_that_is_noticed() {
    let is_caught = |(mut attack, kind, forgery): (Attack, u8, Forgery)| {
        attack.strike(Strike::Alter(kind), forgery);
        attack.swarm.promises.dishonest.clear();
        let panic = catch_unwind(AssertUnwindSafe(|| attack.finish())).err();
        panic.is_some_and(|panic| {
            panic.downcast_ref::<&str>().is_some_and(|text| text.contains("changed a token"))
        })
    };
    assert!(trials(2000).any(is_caught));
}

#[test]
fn a_standby_that_gets_in_before_the_route_changes_no_token() {
    for (mut attack, kind, forgery) in trials(1000) {
        attack.act(Act::Barrage {
            strike: Strike::Preempt(Actor(0), kind),
            forgery,
            seed: kind,
            count: 64,
            gap: 0,
        });
        attack.finish();
    }
}

#[test]
fn the_traffic_that_is_forged_from_has_a_tap_and_its_reader() {
    assert!(trials(2).any(|(attack, ..)| {
        let traffic = || attack.traffic.newest_first().map(Captured::message);
        traffic().any(|it| shapes::reads_tap(it, traffic()))
    }));
}

#[test]
fn forgeries_name_parents_of_other_spans() {
    assert!(trials(2000).any(|(attack, _, forgery)| {
        let mut own = attack.traffic.newest_first().filter(|it| it.from == CLIENTS.start);
        own.any(|original| {
            let forged =
                Forger::new(&attack.traffic, original.from, original.to, forgery).forge(&[original], 1);
            forged.iter().any(|it| shapes::reshapes(it, attack.traffic.newest_first().map(Captured::message)))
        })
    }));
}
