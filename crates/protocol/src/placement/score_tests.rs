//! What holds in any swarm.

use rand::{RngExt, SeedableRng};

use super::Sessions;
use crate::membership::testing::Swarm;
use crate::{Holding, Rng, Span};

/// Runs until no peer has moved for a minute. No block may lose its last holder on the way.
fn come_to_rest(swarm: &mut Swarm, peers: &[usize], seed: u64) {
    let spans = |swarm: &Swarm| Vec::from_iter(peers.iter().map(|&peer| swarm.served(peer)));
    let (start, mut moved, mut before) = (swarm.now, swarm.now, (spans(swarm), swarm.holders()));
    while (swarm.now - moved).as_secs() < 60 {
        swarm.run_for(0.25);
        let after = (spans(swarm), swarm.holders());
        let is_covered = before.1.iter().zip(&after.1).all(|(&was, &is)| was == 0 || is > 0);
        assert!(is_covered, "seed {seed}: {before:?} became {after:?}");
        assert!((moved - start).as_secs() < 300, "seed {seed}: the peers still move, at {after:?}");
        if after != before {
            (moved, before) = (swarm.now, after);
        }
    }
}

#[test]
fn in_random_unequal_swarms_moves_come_to_an_end_and_uncover_no_block() {
    for seed in 0..40 {
        let (mut swarm, mut rng) = (Swarm::new(48, seed), Rng::seed_from_u64(seed));
        let (count, pinned_share) = (rng.random_range(3..=32), [0.0, 0.3][seed as usize % 2]);
        let mut peers = Vec::new();
        for _ in 0..count {
            let len = rng.random_range(48 / count..=(180 / count).min(48));
            let start = rng.random_range(0..=48 - len);
            let pin = rng.random_bool(pinned_share).then(|| Holding::Pinned(Span::new(start, start + len)));
            swarm.cache_positions = 1024 << rng.random_range(0..6);
            peers.push(swarm.add_peer(rng.random_range(0..3), pin.unwrap_or(Holding::Any(len))));
            swarm.run_for(rng.random_range(0.0..3.0));
        }
        for _ in 0..3 {
            come_to_rest(&mut swarm, &peers, seed);
            let memory: u16 = peers.iter().map(|&peer| swarm.served(peer).len()).sum();
            let may_have_hole = memory < 48 || pinned_share > 0.0;
            assert!(may_have_hole || !swarm.holders().contains(&0), "seed {seed}: {:?}", swarm.holders());
            (0..peers.len().div_ceil(4))
                .for_each(|_| swarm.kill(peers.swap_remove(rng.random_range(0..peers.len()))));
            let replicas = rng.random_range(0..2);
            let has_stalled = replicas > 0 && rng.random();
            swarm.sessions = Sessions { replicas, has_stalled, limit: 4096 * replicas as u32 };
        }
    }
}

#[test]
fn more_sole_holders_than_can_be_searched_slide_to_close_a_hole() {
    for seed in 0..3 {
        let mut swarm = Swarm::new(96, seed);
        let leavers = [swarm.add_pinned(0, 0..2), swarm.add_pinned(0, 94..96)];
        let mut peers = Vec::new();
        for _ in 0..32 {
            swarm.run_for(8.0);
            peers.push(swarm.add_peer(0, Holding::Any(3)));
        }
        come_to_rest(&mut swarm, &peers, seed);
        leavers.into_iter().for_each(|leaver| swarm.kill(leaver));
        assert!(swarm.holders().contains(&0));
        super::tests::close_holes(&mut swarm);
    }
}
