use std::time::Duration;

use crate::membership::testing::{ROUND_TRIPS, Swarm};
use crate::{Address, Coordinates, Holding, Span, Strategy};

/// Peers of which every fifth is in region 1, once they have all settled.
fn settled(strategy: Strategy, count: usize, seed: u64) -> (Swarm, Vec<usize>) {
    let mut swarm = Swarm::following(strategy, 8, seed);
    let peers: Vec<_> = (0..count).map(|nth| swarm.add_pinned(u8::from(nth % 5 == 0), 0..8)).collect();
    swarm.run_for(90.0);
    (swarm, peers)
}

/// How many pairs of these peers there are in which the first does not see the second.
fn blind_spots(swarm: &Swarm, peers: &[usize]) -> usize {
    let hidden_from =
        |&node: &usize| peers.iter().filter(|&&peer| peer != node && !swarm.sees(node, peer)).count();
    peers.iter().map(hidden_from).sum()
}

fn without_gossip() -> Strategy {
    Strategy { gossip: false, ..Strategy::default() }
}

#[test]
fn everyone_hears_of_a_failure_and_of_a_newcomer_within_seconds() {
    let (mut swarm, mut peers) = settled(Strategy::default(), 100, 1);
    assert_eq!(blind_spots(&swarm, &peers), 0);

    let dead = peers.remove(7);
    swarm.kill(dead);
    assert!(swarm.run_until(|swarm| peers.iter().all(|&node| !swarm.sees(node, dead))) < 8.0);

    let newcomer = swarm.add_pinned(0, 0..1);
    swarm.run_until(|swarm| !swarm.served(newcomer).is_empty());
    assert!(swarm.run_until(|swarm| peers.iter().all(|&node| swarm.sees(node, newcomer))) < 4.0);
    assert_eq!(blind_spots(&swarm, &peers), 0);
}

#[test]
fn a_large_change_of_load_spreads_soon_and_constant_small_ones_cost_next_to_nothing() {
    let set_free = |swarm: &mut Swarm, node, free| {
        swarm
            .with_member(node, |member, now| member.update(now, |advert| advert.load.spare_positions = free));
    };
    let [(_, _, steady), (mut swarm, peers, bytes_per_s)] = [0, 10].map(|change| {
        let (mut swarm, peers) = settled(Strategy::default(), 100, 1);
        // From empty to full is a large change, which is not to be counted.
        peers.iter().for_each(|&node| set_free(&mut swarm, node, 0));
        swarm.run_for(40.0);
        let before = swarm.bytes_sent;
        for second in 0..60 {
            peers.iter().for_each(|&node| set_free(&mut swarm, node, second % 3 * change));
            swarm.run_for(1.0);
        }
        let bytes_per_s = (swarm.bytes_sent - before) / 60 / peers.len() as u64;
        (swarm, peers, bytes_per_s)
    });
    assert!(bytes_per_s < 650.min(steady + 20), "each peer sends {bytes_per_s} bytes a second, for {steady}");

    set_free(&mut swarm, peers[0], 700);
    let knows = |swarm: &Swarm, node| {
        swarm.table(node).advert(swarm.id(peers[0])).unwrap().load.spare_positions == 700
    };
    assert!(swarm.run_until(|swarm| peers[1..].iter().all(|&node| knows(swarm, node))) < 20.0);
}

#[test]
fn a_cut_of_any_length_heals_within_seconds_and_the_sides_do_not_believe_each_other_s_old_reports() {
    for (seed, cut_s) in [(1, 5.0), (2, 30.0), (3, 180.0), (4, 400.0)] {
        let (mut swarm, peers) = settled(Strategy::default(), 100, seed);
        let majority: Vec<_> = peers.iter().copied().filter(|node| (node - 1) % 5 != 0).collect();
        let far_per_s = |swarm: &mut Swarm, seconds| {
            let before = swarm.sent_far;
            swarm.run_for(seconds);
            (swarm.sent_far - before) as f32 / seconds
        };
        let usual = far_per_s(&mut swarm, 20.0);
        swarm.cut = Some(1);
        let wasted = far_per_s(&mut swarm, cut_s);
        assert!(
            wasted < 2.0 * usual,
            "{wasted} messages a second go into a cut of {cut_s} s, against {usual}"
        );

        swarm.cut = None;
        let mut most_hidden = 0;
        let took = swarm.run_until(|swarm| {
            most_hidden = most_hidden.max(blind_spots(swarm, &majority));
            // All but one pair in a hundred.
            blind_spots(swarm, &peers) < 100
        });
        assert!(took < 6.0, "a cut of {cut_s} s heals in {took} s");
        // Reports that are still fresh at the heal do cross it, and in a short cut all are.
        let allowed = majority.len().pow(2) / if cut_s < 10.0 { 2 } else { 50 };
        assert!(most_hidden <= allowed, "{most_hidden} pairs were hidden after a cut of {cut_s} s");
        swarm.run_until(|swarm| blind_spots(swarm, &peers) == 0);
    }
}

#[test]
fn a_peer_that_returns_with_its_clock_set_back_is_seen_again_however_long_it_was_away() {
    for (strategy, within_s) in [(Strategy::default(), 6.0), (without_gossip(), 80.0)] {
        for away_s in [1.0, 60.0, 300.0] {
            let (mut swarm, peers) = settled(strategy.clone(), 10, 1);
            swarm.kill(peers[0]);
            swarm.run_for(away_s);
            swarm.start_peer(peers[0], Holding::Pinned(Span::new(2, 4)), Duration::from_secs(3600));
            swarm.run_until(|swarm| !swarm.served(peers[0]).is_empty());
            let knows = |swarm: &Swarm, node| {
                swarm.sees(node, peers[0])
                    && swarm.table(node).advert(swarm.id(peers[0])).unwrap().span.start == 2
            };
            let took = swarm.run_until(|swarm| peers[1..].iter().all(|&node| knows(swarm, node)));
            assert!(took < within_s, "it took {took} s after {away_s} s away");
        }
    }
}

#[test]
fn a_load_that_swings_wildly_is_published_at_a_bounded_rate() {
    let (mut swarm, peers) = settled(Strategy::default(), 100, 1);
    let mut versions = std::collections::BTreeSet::new();
    for second in 0..120 {
        swarm.with_member(peers[0], |it, now| {
            it.update(now, |advert| advert.load.spare_positions = second % 2 * 1000)
        });
        swarm.run_for(1.0);
        versions.extend(
            peers.iter().flat_map(|&node| swarm.table(node).advert(swarm.id(peers[0]))).map(|it| it.version),
        );
    }
    assert!((8..=15).contains(&versions.len()), "{} versions", versions.len());
}

#[test]
fn a_peer_that_slept_through_a_failure_finds_out_by_itself() {
    let (mut swarm, peers) = settled(Strategy::default(), 100, 1);
    let sleeper = swarm.add_pinned(2, 0..8);
    swarm.run_for(20.0);
    swarm.cut = Some(2);
    let dead: Vec<_> = peers.into_iter().step_by(25).collect();
    dead.iter().for_each(|&node| swarm.kill(node));
    swarm.run_for(20.0);
    swarm.cut = None;
    assert!(swarm.run_until(|swarm| dead.iter().all(|&node| !swarm.sees(sleeper, node))) < 30.0);
}

#[test]
fn a_new_address_reaches_everyone_at_once() {
    let (mut swarm, peers) = settled(Strategy::default(), 20, 1);
    let address = Address("elsewhere".into());
    swarm.with_member(peers[0], |member, now| member.set_address(now, address.clone(), None));
    let knows = |swarm: &Swarm, node| {
        swarm.table(node).advert(swarm.id(peers[0])).unwrap().contact.address == address
    };
    assert!(swarm.run_until(|swarm| peers[1..].iter().all(|&node| knows(swarm, node))) < 3.0);
}

#[test]
fn a_peer_that_misses_a_ping_at_an_address_that_it_has_left_is_not_reported_down() {
    let (mut swarm, peers) = settled(Strategy::default(), 8, 1);
    let prober = peers[0];
    let mover = *peers.iter().find(|&&node| swarm.region(node) != swarm.region(prober)).unwrap();
    let id = swarm.id(mover);
    swarm.cut = Some(swarm.region(mover) as u8);
    swarm.with_member(prober, |member, now| member.probe(now, id));
    swarm.run_for(0.01);
    swarm.cut = None;
    swarm.with_member(mover, |member, now| member.set_address(now, Address("relayed".into()), None));
    for _ in 0..400 {
        swarm.run_for(0.01);
        assert!(swarm.sees(prober, mover));
    }
}

#[test]
fn peers_find_each_other_through_the_dht_whichever_of_them_gossip() {
    for (founder, joiners) in [
        (without_gossip(), without_gossip()),
        (without_gossip(), Strategy::default()),
        (Strategy::default(), without_gossip()),
    ] {
        let mut swarm = Swarm::following(founder, 8, 1);
        swarm.strategy = joiners;
        let mut peers: Vec<_> = (0..10).map(|_| swarm.add_pinned(0, 0..8)).collect();
        assert!(swarm.run_until(|swarm| blind_spots(swarm, &peers) == 0) < 60.0);

        let dead = peers.remove(0);
        swarm.kill(dead);
        swarm.run_until(|swarm| peers.iter().all(|&node| !swarm.sees(node, dead)));
        assert_eq!(blind_spots(&swarm, &peers), 0);
    }
}

/// The mean error in ms of the round trips that coordinates predict: within regions, and between them.
fn coordinate_errors(swarm: &Swarm, peers: &[usize]) -> [f32; 2] {
    let coordinates = |node| swarm.table(node).coordinates();
    let pairs = || peers.iter().flat_map(|&a| peers.iter().map(move |&b| (a, b))).filter(|(a, b)| a != b);
    [true, false].map(|is_within| {
        let pairs = || pairs().filter(|&(a, b)| (swarm.region(a) == swarm.region(b)) == is_within);
        let truth = |a, b| f32::from(ROUND_TRIPS[swarm.region(a)][swarm.region(b)]);
        let error = |(a, b)| (Coordinates::round_trip_ms(coordinates(a), coordinates(b)) - truth(a, b)).abs();
        pairs().map(error).sum::<f32>() / pairs().count() as f32
    })
}

#[test]
fn coordinates_predict_round_trips_also_across_shards() {
    let mut swarm = Swarm::following(Strategy { shard_size: 100, ..Strategy::default() }, 8, 1);
    let join = |nth: usize| {
        swarm.run_for(0.1);
        swarm.add_pinned([0, 3, 2, 0, 3, 1, 2, 3, 0, 1][nth % 10], 0..8)
    };
    let peers: Vec<_> = (0..260).map(join).collect();
    swarm.run_for(240.0);
    assert_eq!(swarm.table(peers[0]).shard().depth(), 2);
    let [within, between] = coordinate_errors(&swarm, &peers);
    assert!(
        within < 4.0 && between < 12.0,
        "off by {within} ms within regions, and by {between} ms between them"
    );
}

#[test]
fn a_swarm_that_starts_from_a_lagging_dht_soon_agrees_on_coordinates() {
    let mut swarm = Swarm::following(without_gossip(), 8, 1);
    let join = |nth: usize| {
        swarm.run_for(0.07);
        swarm.add_pinned([0, 3, 2, 0, 3, 1, 2, 3, 0, 1][nth % 10], 0..8)
    };
    let peers: Vec<_> = (0..280).map(join).collect();
    swarm.run_for(120.0);
    let [within, between] = coordinate_errors(&swarm, &peers);
    assert!(
        within < 10.0 && between < 20.0,
        "off by {within} ms within regions, and by {between} ms between them"
    );
}
