use std::time::Duration;

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::membership::testing::Swarm;
use crate::{Holding, Rng, Span};

const FRONT: Span = Span { start: 0, end: 4 };
const BACK: Span = Span { start: 4, end: 8 };

fn restart(swarm: &mut Swarm, peer: usize, len: u16) {
    swarm.start_peer(peer, Holding::Any(len), Duration::ZERO);
}

fn until_whole(swarm: &mut Swarm) -> f32 {
    swarm.run_until(|swarm| !swarm.holders().contains(&0))
}

fn claim(swarm: &mut Swarm, peer: usize) -> Span {
    swarm.with_member(peer, |member, _| member.advert().span)
}

/// The first peer holds the back of the model, and the two others its front.
fn one_and_two(seed: u64) -> (Swarm, [usize; 3]) {
    let mut swarm = Swarm::new(8, seed);
    let peers = [BACK, FRONT, FRONT].map(|span| {
        let peer = swarm.add_with_disk(4, span.start..span.end);
        swarm.run_for(15.0);
        peer
    });
    assert_eq!(peers.map(|peer| swarm.served(peer)), [BACK, FRONT, FRONT], "seed {seed}");
    (swarm, peers)
}

/// Returns the one that has set out for the back, and the one that stays.
fn until_one_moves(swarm: &mut Swarm, [a, b]: [usize; 2]) -> [usize; 2] {
    swarm.run_until(|swarm| claim(swarm, a) == BACK || claim(swarm, b) == BACK);
    if claim(swarm, a) == BACK { [a, b] } else { [b, a] }
}

#[test]
fn a_sole_holder_that_comes_back_does_not_give_way_to_a_peer_that_is_fetching_its_blocks() {
    for seed in 0..40 {
        let (mut swarm, [sole, a, b]) = one_and_two(seed);
        swarm.kill(sole);
        until_one_moves(&mut swarm, [a, b]);
        if seed % 2 == 0 {
            swarm.disk(sole).stored.extend(0..4);
        }
        if seed % 4 < 2 {
            swarm.disk(sole).last_span = None;
        }
        restart(&mut swarm, sole, 4);
        assert!(until_whole(&mut swarm) < 10.0, "seed {seed}");
    }
}

#[test]
fn any_peers_that_restart_together_make_the_swarm_whole_from_their_disks() {
    for seed in 0..40 {
        let (mut swarm, mut rng) = (Swarm::new(16, seed), Rng::seed_from_u64(seed));
        let mut peers = vec![(swarm.add_with_disk(6, 0..16), 6)];
        for _ in 0..rng.random_range(2..=5) {
            let len = rng.random_range(5..=7);
            peers.push((swarm.add_with_disk(len, 0..0), len));
        }
        for _ in 0..3 {
            swarm.run_for(900.0);
            until_whole(&mut swarm);
            peers.shuffle(&mut rng);
            let struck = &peers[..rng.random_range(1..=peers.len())];
            struck.iter().for_each(|&(peer, _)| swarm.kill(peer));
            for &(peer, len) in struck {
                swarm.run_for(rng.random_range(0.0..2.0));
                restart(&mut swarm, peer, len);
            }
            assert!(until_whole(&mut swarm) < 15.0, "seed {seed}");
        }
    }
}

#[test]
fn a_peer_with_other_blocks_on_its_disk_still_fills_a_hole() {
    for has_run_before in [false, true] {
        let (mut swarm, [sole, _, spare]) = one_and_two(1);
        [sole, spare].into_iter().for_each(|peer| swarm.kill(peer));
        swarm.run_for(30.0);
        swarm.disk(spare).last_span.take_if(|_| !has_run_before);
        restart(&mut swarm, spare, 4);
        assert!(swarm.run_until(|swarm| claim(swarm, spare) == BACK) < 25.0);
        until_whole(&mut swarm);
    }
}

#[test]
fn of_two_spare_peers_the_one_that_has_the_weights_fills_a_hole() {
    for seed in 0..20 {
        let (mut swarm, [sole, a, b]) = one_and_two(seed);
        swarm.kill(a);
        swarm.disk(a).stored.extend(4..8);
        restart(&mut swarm, a, 4);
        swarm.run_for(30.0);
        swarm.kill(sole);
        until_whole(&mut swarm);
        assert_eq!(swarm.disk(b).fetches, 0, "seed {seed}");
    }
}

#[test]
fn a_peer_breaks_off_a_fetch_when_the_blocks_on_its_disk_lose_their_holder() {
    let (mut swarm, [sole, a, b]) = one_and_two(1);
    swarm.kill(sole);
    let [mover, stayer] = until_one_moves(&mut swarm, [a, b]);
    swarm.kill(stayer);
    restart(&mut swarm, sole, 4);
    assert!(until_whole(&mut swarm) < 20.0);
    swarm.run_for(200.0);
    assert_eq!(swarm.served(mover), FRONT);
}

#[test]
fn a_peer_whose_disk_is_full_goes_back_and_tries_ever_more_seldom() {
    let (mut swarm, [sole, a, b]) = one_and_two(1);
    swarm.kill(b);
    swarm.add_pinned(0, 0..4);
    swarm.disk(a).is_full = true;
    swarm.kill(sole);
    swarm.run_for(400.0);
    assert_eq!((swarm.served(a), swarm.disk(a).fetches), (FRONT, 4));
    swarm.disk(a).is_full = false;
    until_whole(&mut swarm);
}

#[test]
fn a_sole_holder_whose_disk_fills_in_a_slide_slides_back_and_serves_throughout() {
    let mut swarm = Swarm::new(8, 1);
    swarm.add_pinned(0, 0..4);
    swarm.run_for(15.0);
    let peer = swarm.add_with_disk(4, 2..6);
    swarm.disk(peer).is_full = true;
    swarm.run_until(|swarm| swarm.disk(peer).fetches == 1);
    swarm.run_until(|swarm| {
        assert!(swarm.served(peer).covers(Span::new(4, 6)));
        swarm.served(peer) == Span::new(2, 6)
    });
}

/// Once the first has left, either of the two others could slide over its block.
fn between_two(seed: u64) -> (Swarm, usize, [usize; 2]) {
    let mut swarm = Swarm::new(12, seed);
    let leaver = swarm.add_pinned(0, 5..6);
    swarm.run_for(15.0);
    let [left, right, ..] = [1..5, 6..10, 0..3, 9..12].map(|span| {
        let peer = swarm.add_with_disk(span.len() as u16, span.clone());
        swarm.run_for(15.0);
        assert_eq!(swarm.served(peer), Span::new(span.start, span.end), "seed {seed}");
        peer
    });
    (swarm, leaver, [left, right])
}

#[test]
fn of_two_that_could_slide_over_a_hole_the_one_with_room_on_its_disk_does() {
    for (seed, full) in (0..10).flat_map(|seed| [(seed, 0), (seed, 1)]) {
        let (mut swarm, leaver, peers) = between_two(seed);
        swarm.disk(peers[full]).is_full = true;
        swarm.kill(leaver);
        swarm.run_for(120.0);
        assert!(!swarm.holders().contains(&0), "seed {seed}, with peer {full} full");
    }
}

#[test]
fn of_two_that_could_slide_over_a_hole_the_one_with_its_weights_does() {
    for (seed, rich) in (0..10).flat_map(|seed| [(seed, 0), (seed, 1)]) {
        let (mut swarm, leaver, peers) = between_two(seed);
        swarm.disk(peers[rich]).stored.extend([5]);
        restart(&mut swarm, peers[rich], 4);
        swarm.run_for(15.0);
        swarm.kill(leaver);
        until_whole(&mut swarm);
        assert_eq!(peers.map(|it| swarm.disk(it).fetches), [0, 0], "seed {seed}, with peer {rich} rich");
    }
}

#[test]
fn a_peer_that_has_shrunk_on_a_full_disk_grows_back_and_serves_throughout() {
    let (mut swarm, stored) = (Swarm::new(8, 1), Span::new(2, 5));
    let peer = swarm.add_with_disk(3, 2..5);
    swarm.run_until(|swarm| swarm.served(peer) == stored);
    swarm.kill(peer);
    swarm.disk(peer).is_full = true;
    restart(&mut swarm, peer, 8);
    swarm.run_for(400.0);
    assert_eq!((swarm.served(peer), swarm.disk(peer).fetches), (stored, 4));
    assert_eq!(swarm.with_member(peer, |member, _| member.advert().next), None);
    swarm.disk(peer).is_full = false;
    swarm.run_until(|swarm| {
        assert!(swarm.served(peer).covers(stored));
        swarm.served(peer) == Span::new(0, 8)
    });
}

#[test]
fn a_sole_holder_that_comes_back_with_more_memory_serves_what_it_has_while_it_fetches_more() {
    for seed in 0..10 {
        let (mut swarm, stored) = (Swarm::new(8, seed), Span::new(4, 8));
        swarm.add_pinned(0, 0..4);
        let peer = swarm.add_with_disk(4, 4..8);
        swarm.run_until(|swarm| swarm.served(peer) == stored);
        swarm.kill(peer);
        restart(&mut swarm, peer, 7);
        assert!(until_whole(&mut swarm) < 15.0, "seed {seed}");
        swarm.run_until(|swarm| {
            assert!(swarm.served(peer).covers(stored));
            swarm.served(peer) == Span::new(1, 8)
        });
    }
}
