//! Sessions that may starve beyond a cut are not passed by a newcomer that asks just as it heals.

use relay_protocol::*;

use crate::bench::*;

const LATECOMER: NodeId = node(99);

/// A peer with so many clients that have been silent for 20 s, and a newcomer that has just sent its prompt.
fn beside_silent_clients(count: u16) -> (Bench, Vec<ReplicaSpec>, ReplicaSpec) {
    let mut bench = Bench::new();
    let silent = (1..=count).map(|nth| bench.open(node(nth), 100, NEWCOMER, 50).unwrap()).collect();
    bench.wait(20.0);
    let newcomer = bench.open(LATECOMER, 100, NEWCOMER, 50).unwrap();
    (bench, silent, newcomer)
}

#[test]
fn a_newcomer_waits_for_a_moment_only_if_many_clients_are_silent() {
    for (count, at_once) in [(1, 50), (4, 0)] {
        let (mut bench, _, newcomer) = beside_silent_clients(count);
        assert_eq!(bench.give(LATECOMER, &newcomer).unwrap().computed, at_once);
        bench.wait(1.5);
        assert_eq!(bench.give(LATECOMER, &newcomer).unwrap().computed, 50);
    }
}

#[test]
fn a_session_that_comes_back_meanwhile_goes_first() {
    let (mut bench, silent, newcomer) = beside_silent_clients(4);
    bench.wait(0.6);
    assert_eq!(bench.give(node(1), &silent[0]).unwrap().computed, 50);
    assert!(bench.give(LATECOMER, &newcomer).is_none() && bench.open(LATECOMER, 100, NEWCOMER, 50).is_none());
    bench.wait(5.0);
    assert!(bench.open(LATECOMER, 100, NEWCOMER, 50).is_some());
}

#[test]
fn clients_that_fell_silent_one_by_one_are_not_taken_for_a_cut() {
    let mut bench = Bench::new();
    for nth in 1..=3 {
        bench.open(node(nth), 100, NEWCOMER, 50).unwrap();
        bench.wait(if nth < 3 { 10.0 } else { 20.0 });
    }
    let newcomer = bench.open(LATECOMER, 100, NEWCOMER, 50).unwrap();
    assert_eq!(bench.give(LATECOMER, &newcomer).unwrap().computed, 50);
}

// Known issue: journal/bugs/k13-starving-on-its-word-alone.md
#[test]
#[should_panic(expected = "a newcomer went first")]
fn a_session_that_starves_beside_a_peer_with_room_is_not_passed_there() {
    let mut bench = Bench::new();
    for _ in 0..20 {
        bench.say(node(1), Message::Starving(Starving { span: BLOCKS, demand: demand(100) }));
        bench.wait(1.0);
    }
    assert!(bench.open(LATECOMER, 100, NEWCOMER, 50).is_none(), "a newcomer went first");
}

#[test]
fn a_new_holder_waits_for_those_who_starve_where_the_others_have_kv_cache_but_take_no_newcomer() {
    for is_short in [false, true] {
        let (mut other, mut bench) = (Bench::of(node(2)), Bench::new());
        for _ in 0..8 * u8::from(is_short) {
            other.say(node(1), Message::Starving(Starving { span: BLOCKS, demand: demand(100) }));
            other.wait(1.0);
        }
        let Advert { cache_positions, load: Load { cost, .. }, .. } = **other.peer.advert();
        let config = PeerConfig {
            node: node_config(PEER, Vec::new()),
            address: contact(PEER).address,
            holding: Holding::Pinned(BLOCKS),
            cache_positions,
            cost,
            stride: 1,
            started_ms: 1_000_000,
            has_run_before: false,
        };
        bench.peer = Peer::new(bench.now, config);
        bench.say(other.id(), Message::Ping { stamp: 0, advert: Some(other.peer.advert().clone()) });
        while bench.peer.advert().state != PeerState::Serving {
            bench.wait(0.1);
        }
        assert_eq!(bench.open(LATECOMER, 100, NEWCOMER, 50).is_none(), is_short);
        bench.wait(1.6);
        assert!(bench.open(LATECOMER, 100, NEWCOMER, 50).is_some());
    }
}
