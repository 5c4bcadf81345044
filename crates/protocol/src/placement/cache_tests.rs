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

#[test]
fn a_peer_closes_a_hole_at_once_although_only_it_can_cache_a_session() {
    for seed in 0..5 {
        let mut swarm = Swarm::new(12, seed);
        let lost = add(&mut swarm, LARGE, Holding::Pinned(Span::new(6, 12)));
        let large = add(&mut swarm, LARGE, Holding::Any(6));
        add(&mut swarm, SMALL, Holding::Pinned(Span::new(0, 6)));
        swarm.sessions = Sessions { replicas: 1, has_stalled: true, limit: LARGE };
        swarm.kill(lost);
        swarm.run_for(30.0);
        assert_eq!(swarm.served(large), Span::new(6, 12), "seed {seed}");
    }
}

#[test]
fn for_less_than_a_hole_it_moves_only_if_its_sessions_fit_twice_in_a_holder_that_stays() {
    let (front, back) = (Span::new(0, 6), Span::new(6, 12));
    let cases = [(SMALL / 2, back), (SMALL / 2 + 1, front)];
    for (seed, (limit, span)) in (0..5).flat_map(|seed| cases.map(|case| (seed, case))) {
        let mut swarm = Swarm::new(12, seed);
        let [lost, _] = [back; 2].map(|it| add(&mut swarm, LARGE, Holding::Pinned(it)));
        let large = add(&mut swarm, LARGE, Holding::Any(6));
        for _ in 0..2 {
            add(&mut swarm, SMALL, Holding::Pinned(front));
        }
        swarm.sessions = Sessions { limit, ..Sessions::default() };
        swarm.kill(lost);
        swarm.run_for(60.0);
        assert_eq!(swarm.served(large), span, "seed {seed}");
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
