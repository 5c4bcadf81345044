//! Blocks that have one holder or none.

use std::time::Duration;

use rand::SeedableRng;

use super::choice::Situation;
use super::disk::Disk;
use super::tests::close_holes;
use crate::membership::testing::Swarm;
use crate::{Advert, Holding, Rng, Span, Strategy};

/// Peers of 8 and 4 blocks, and one that is pinned to 8..12, have just lost a holder of 0..8. Also says where the small one is.
fn beside_a_pinned_peer(seed: u64) -> (Swarm, Span) {
    let mut swarm = Swarm::new(16, seed);
    let holdings = [
        Holding::Pinned(Span::new(0, 8)),
        Holding::Any(8),
        Holding::Pinned(Span::new(8, 12)),
        Holding::Any(4),
    ];
    let [leaver, .., small] = holdings.map(|holding| {
        let peer = swarm.add_peer(0, holding);
        swarm.run_for(15.0);
        peer
    });
    assert!(!swarm.holders().contains(&0));
    swarm.kill(leaver);
    let span = swarm.served(small);
    (swarm, span)
}

#[test]
fn no_peer_fills_a_part_of_a_hole_so_that_a_pinned_peer_bars_the_way_to_the_rest() {
    let swarms = (0..20).map(beside_a_pinned_peer).filter(|(_, small)| *small == Span::new(12, 16));
    let took = Vec::from_iter(swarms.map(|(mut swarm, _)| close_holes(&mut swarm)));
    assert!(took.len() >= 5 && took.iter().all(|&seconds| seconds < 40.0), "{took:?}");
}

#[test]
fn a_joining_peer_backs_a_free_peer_up_before_a_pinned_one_so_that_it_can_close_a_later_hole() {
    for seed in 0..20 {
        assert!(close_holes(&mut beside_a_pinned_peer(seed).0) < 40.0, "seed {seed}");
    }
}

fn without_gossip(blocks: u16, seed: u64) -> Swarm {
    Swarm::following(Strategy { gossip: false, ..Strategy::default() }, blocks, seed)
}

/// Two free peers hold the front of the model, and the one that is returned alone holds its back.
fn with_a_sole_holder() -> (Swarm, usize) {
    let mut swarm = without_gossip(8, 1);
    swarm.dht_lag = Duration::ZERO;
    let sole = swarm.add_pinned(0, 4..8);
    let rivals = [(); 2].map(|()| swarm.add_pinned(0, 4..8));
    for _ in 0..2 {
        swarm.run_for(30.0);
        swarm.add_peer(0, Holding::Any(4));
    }
    swarm.run_for(30.0);
    rivals.into_iter().for_each(|rival| swarm.kill(rival));
    swarm.run_for(600.0);
    assert_eq!(swarm.holders(), [2, 2, 2, 2, 1, 1, 1, 1]);
    (swarm, sole)
}

#[test]
fn without_gossip_a_free_peer_closes_a_hole_within_a_minute() {
    let (mut swarm, sole) = with_a_sole_holder();
    swarm.kill(sole);
    let open_s = swarm.run_until(|swarm| !swarm.holders().contains(&0));
    assert!(open_s < 60.0, "the hole was open for {open_s} s");
}

#[test]
fn without_gossip_a_client_that_surveys_the_swarm_misses_a_crashed_holder_in_seconds() {
    let (mut swarm, sole) = with_a_sole_holder();
    let client = swarm.add_client(0);
    let mut is_seen = Vec::new();
    for _ in 0..2 {
        swarm.with_client(client, |client, now| client.survey(now));
        swarm.run_for(8.0);
        is_seen.push(swarm.sees(client, sole));
        swarm.kill(sole);
    }
    assert_eq!(is_seen, [true, false]);
}

#[test]
fn without_gossip_peers_with_memory_for_four_chains_soon_give_each_block_a_second_holder() {
    for seed in 0..10 {
        let mut swarm = without_gossip(96, seed);
        (0..48).for_each(|nth| _ = swarm.add_peer(0, Holding::Any(7 + nth % 4)));
        swarm.run_for(120.0);
        assert!(
            swarm.holders().iter().all(|&holders| holders > 1),
            "seed {seed}: a block still has one holder or none"
        );
    }
}

/// Where an idle peer that holds `own` of 16 blocks would move, among holders of these spans.
fn move_of(own: Span, others: &[(u16, u16)]) -> Option<Span> {
    let me = Advert::idle(0, own, 1.0);
    let others = Vec::from_iter(
        (1..).zip(others).map(|(name, &(start, end))| Advert::idle(name, Span::new(start, end), 1.0)),
    );
    let situation = Situation {
        me: &me,
        others: others.iter().collect(),
        blocks: 16,
        position_bytes: 16,
        sessions: Default::default(),
        is_regional: true,
        is_stale: false,
        disk: Disk::default(),
        has_run_before: false,
    };
    situation.better_span(&mut Rng::seed_from_u64(1)).filter(|&target| situation.is_still_better(target))
}

#[test]
fn a_spare_peer_moves_for_a_single_block_that_has_one_holder() {
    let target = move_of(Span::new(0, 8), &[(0, 16), (0, 15), (8, 15), (8, 15)]);
    assert_eq!(target, Some(Span::new(8, 16)));
}

#[test]
fn no_peer_leaves_a_block_to_one_holder_to_be_the_third_of_others() {
    let others = [&[(0, 16), (8, 16)][..], &[(1, 8); 12]].concat();
    assert_eq!(move_of(Span::new(0, 8), &others), None);
}
