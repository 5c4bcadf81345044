use rand::{RngExt, SeedableRng};

use crate::membership::testing::Swarm;
use crate::*;

/// Runs until every block has a holder, and checks that no block loses its last one on the way.
fn close_holes(swarm: &mut Swarm) -> f32 {
    let mut before = swarm.holders();
    swarm.run_until(|swarm| {
        let after = swarm.holders();
        assert!(
            before.iter().zip(&after).all(|(&was, &is)| was == 0 || is > 0),
            "{before:?} became {after:?}"
        );
        before = after;
        !before.contains(&0)
    })
}

#[test]
fn two_peers_that_are_each_a_sole_holder_slide_to_close_the_holes_at_both_ends() {
    let mut swarm = Swarm::new(24, 1);
    let leavers = [swarm.add_pinned(0, 0..6), swarm.add_pinned(0, 18..24)];
    swarm.run_for(10.0);
    let peers = [(); 2].map(|()| swarm.add_peer(0, Holding::Any(14)));
    swarm.run_for(30.0);
    leavers.into_iter().for_each(|leaver| swarm.kill(leaver));
    assert!(swarm.holders().contains(&0));

    assert!(close_holes(&mut swarm) < 40.0);
    let settled = peers.map(|peer| swarm.served(peer));
    swarm.run_for(60.0);
    assert_eq!(peers.map(|peer| swarm.served(peer)), settled);
}

#[test]
fn small_swarms_close_every_hole_for_which_they_have_the_memory() {
    for seed in 0..200 {
        let mut rng = Rng::seed_from_u64(seed);
        let (mut swarm, count) = (Swarm::new(48, seed), rng.random_range(3..=20));
        let mut peers = Vec::new();
        for _ in 0..count {
            let len = rng.random_range(60 / count..=120 / count);
            peers.push((swarm.add_peer(0, Holding::Any(len)), len));
            swarm.run_for(rng.random_range(0.0..3.0));
        }
        swarm.run_for(40.0);
        // Peers die one at a time, for as long as the rest could hold the model.
        while peers.iter().map(|&(_, len)| len).sum::<u16>() >= 48 {
            let took = close_holes(&mut swarm);
            assert!(took < 90.0, "seed {seed} took {took} s");
            swarm.kill(peers.swap_remove(rng.random_range(0..peers.len())).0);
        }
    }
}

#[test]
fn peers_that_start_together_cover_the_model_from_a_lagging_dht_alone() {
    for seed in 0..5 {
        let mut swarm = Swarm::following(Strategy { gossip: false, ..Strategy::default() }, 96, seed);
        (0..60).for_each(|nth| _ = swarm.add_peer(0, Holding::Any(7 + nth % 4)));
        close_holes(&mut swarm);
        swarm.run_for(300.0);
        assert!(swarm.holders().iter().all(|&holders| holders >= 2), "{:?}", swarm.holders());
    }
}
