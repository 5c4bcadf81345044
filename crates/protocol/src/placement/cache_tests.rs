//! Peers whose KV caches differ in size.

use super::Sessions;
use crate::membership::testing::Swarm;
use crate::{Holding, Span};

const LARGE: u32 = 65_536;
const SMALL: u32 = 1024;

fn add(swarm: &mut Swarm, cache_positions: u32, holding: Holding) -> usize {
    swarm.cache_positions = cache_positions;
    let peer = swarm.add_peer(0, holding);
    swarm.run_for(15.0);
    peer
}

/// A large and a small peer hold 0..6, and 6..12 has just lost its holder under a session of this `length`. Also gives the large one.
fn with_a_hole(seed: u64, length: u32) -> (Swarm, usize) {
    let mut swarm = Swarm::new(12, seed);
    let lost = add(&mut swarm, LARGE, Holding::Pinned(Span::new(6, 12)));
    let large = add(&mut swarm, LARGE, Holding::Any(6));
    add(&mut swarm, SMALL, Holding::Pinned(Span::new(0, 6)));
    swarm.sessions = Sessions { replicas: 1, has_stalled: true, expected_length: length, limit: LARGE };
    swarm.kill(lost);
    (swarm, large)
}

#[test]
fn a_peer_stays_for_a_session_that_only_it_can_cache_while_the_hole_s_holder_may_be_back() {
    for seed in 0..5 {
        let (mut swarm, large) = with_a_hole(seed, SMALL / 2 + 1);
        swarm.run_for(230.0);
        assert_eq!(swarm.served(large), Span::new(0, 6), "seed {seed}");
        swarm.run_for(50.0);
        assert_eq!(swarm.served(large), Span::new(6, 12), "seed {seed}");
    }
}

#[test]
fn it_closes_the_hole_at_once_if_its_sessions_fit_twice_in_the_holder_that_stays() {
    for seed in 0..5 {
        let (mut swarm, large) = with_a_hole(seed, SMALL / 2);
        swarm.run_for(30.0);
        assert_eq!(swarm.served(large), Span::new(6, 12), "seed {seed}");
    }
}

#[test]
fn a_large_peer_joins_where_the_only_holder_is_small() {
    for seed in 0..20 {
        let mut swarm = Swarm::new(12, seed);
        add(&mut swarm, LARGE, Holding::Pinned(Span::new(0, 6)));
        add(&mut swarm, SMALL, Holding::Pinned(Span::new(6, 12)));
        let joiner = add(&mut swarm, LARGE, Holding::Any(6));
        assert_eq!(swarm.served(joiner), Span::new(6, 12), "seed {seed}");
    }
}

#[test]
fn peers_of_unequal_caches_come_to_rest() {
    for seed in 0..40 {
        let mut swarm = Swarm::new(12, seed);
        let peers = Vec::from_iter((0..3 + seed % 4).map(|index| {
            let cache = [SMALL, 8192, LARGE][(seed / 4 + index * (1 + seed / 12)) as usize % 3];
            add(&mut swarm, cache, Holding::Any([6, 4][usize::from((seed + index) % 5 < 2)]))
        }));
        swarm.run_for(120.0);
        let spans = Vec::from_iter(peers.iter().map(|&peer| swarm.served(peer)));
        for _ in 0..60 {
            swarm.run_for(1.0);
            assert!(peers.iter().zip(&spans).all(|(&peer, &span)| swarm.served(peer) == span), "seed {seed}");
        }
        assert!(!swarm.holders().contains(&0), "seed {seed}");
    }
}
