use std::time::Duration;

use crate::membership::testing::Swarm;
use crate::{GossipEntry, Holding, Message, Span, Strategy};

/// Refreshes the client's table, and returns how many seconds that took.
fn refresh(swarm: &mut Swarm, client: usize) -> f32 {
    swarm.with_client(client, |discovery, now| discovery.refresh(now));
    swarm.run_until(|swarm| !swarm.with_client(client, |discovery, _| discovery.is_refreshing()))
}

/// Keeps looking for holders of `span` until the client sees `peer`, and returns how many seconds that took.
fn search(swarm: &mut Swarm, client: usize, span: Span, peer: usize) -> f32 {
    swarm.run_until(|swarm| {
        swarm.with_client(client, |discovery, now| discovery.find_holders(now, span));
        swarm.sees(client, peer)
    })
}

#[test]
fn the_first_refresh_brings_every_advert_and_the_next_only_what_has_changed() {
    let mut swarm = Swarm::new(8, 1);
    let peers: Vec<_> = (0..60).map(|_| swarm.add_pinned(0, 0..8)).collect();
    swarm.run_for(60.0);
    let client = swarm.add_client(0);
    let mut bytes_of_refresh = || {
        swarm.run_for(10.0);
        let before = swarm.bytes_sent;
        assert!(refresh(&mut swarm, client) < 0.2);
        assert!(peers.iter().all(|&peer| swarm.sees(client, peer)));
        swarm.bytes_sent - before
    };
    let (first, second) = (bytes_of_refresh(), bytes_of_refresh());
    assert!(second < first / 3, "{first} bytes, and then {second}");
}

#[test]
fn a_refresh_outlives_the_death_of_its_source_and_of_the_bootstrap_node() {
    let mut swarm = Swarm::new(8, 1);
    let mut peers: Vec<_> = (0..6).map(|_| swarm.add_pinned(0, 0..8)).collect();
    let client = swarm.add_client(0);
    swarm.run_for(20.0);
    refresh(&mut swarm, client);

    let newcomer = swarm.add_pinned(0, 0..8);
    swarm.run_for(60.0);
    peers.push(0);
    peers.into_iter().for_each(|node| swarm.kill(node));
    refresh(&mut swarm, client);
    assert!(swarm.sees(client, newcomer));
}

#[test]
fn without_gossip_a_client_finds_its_shard_and_a_holder_in_another() {
    let mut swarm =
        Swarm::following(Strategy { gossip: false, shard_size: 30, ..Strategy::default() }, 16, 1);
    (0..45).for_each(|_| _ = swarm.add_pinned(0, 0..8));
    let rare = swarm.add_pinned(0, 8..16);
    swarm.run_for(300.0);
    for _ in 0..6 {
        let client = swarm.add_client(0);
        assert!(refresh(&mut swarm, client) < 1.0);
        assert_eq!(swarm.table(client).shard().depth(), 1);
        assert!(swarm.table(client).holders(Span::new(0, 8)).count() >= 15);
        assert!(search(&mut swarm, client, Span::new(8, 16), rare) < 10.0);
    }
}

#[test]
fn without_gossip_a_client_hears_of_a_new_holder_long_before_the_dht_shows_it() {
    for (others, span) in [(vec![0..4, 0..4, 8..12], Span::new(4, 8)), (vec![], Span::new(0, 12))] {
        let mut swarm = Swarm::following(Strategy { gossip: false, ..Strategy::default() }, 12, 1);
        others.into_iter().for_each(|blocks| _ = swarm.add_pinned(0, blocks));
        swarm.run_for(60.0);
        let client = swarm.add_client(0);
        refresh(&mut swarm, client);
        let holder = swarm.add_peer(0, Holding::Pinned(span));
        swarm.run_until(|swarm| swarm.served(holder) == span);
        assert!(search(&mut swarm, client, span, holder) < 2.0);
    }
}

#[test]
fn a_client_that_saw_a_holder_die_believes_its_return_with_the_clock_set_back() {
    let (mut swarm, span) = (Swarm::new(8, 1), Span::new(4, 8));
    let (other, holder, client) = (swarm.add_pinned(0, 0..4), swarm.add_pinned(0, 4..8), swarm.add_client(0));
    swarm.run_for(20.0);
    swarm.kill(holder);
    for _ in 0..30 {
        refresh(&mut swarm, client);
        swarm.run_for(10.0);
    }
    // Only the client remembers the holder's last version now.
    swarm.start_peer(0, Holding::Any(0), Duration::ZERO);
    swarm.start_peer(other, Holding::Pinned(Span::new(0, 4)), Duration::ZERO);
    swarm.start_peer(holder, Holding::Pinned(span), Duration::from_secs(3600));
    swarm.run_until(|swarm| swarm.served(holder) == span);
    assert!(search(&mut swarm, client, span, holder) < 3.0);
}

#[test]
fn a_region_that_is_cut_off_finds_its_own_holder_in_whichever_shard() {
    for seed in 1..=4 {
        let mut swarm = Swarm::following(Strategy { shard_size: 80, ..Strategy::default() }, 8, seed);
        // Every shard has plenty of holders of the second half, but only one is in region 1.
        (0..220).for_each(|nth| {
            _ = if nth % 4 == 0 { swarm.add_pinned(1, 0..4) } else { swarm.add_pinned(0, 0..8) }
        });
        let (near_holder, span) = (swarm.add_pinned(1, 4..8), Span::new(4, 8));
        swarm.run_for(120.0);
        let clients: Vec<_> = (0..12).map(|_| swarm.add_client(1)).collect();
        for &client in &clients {
            refresh(&mut swarm, client);
            swarm.with_client(client, |discovery, now| discovery.locate(now));
        }
        swarm.run_for(10.0);
        clients.iter().for_each(|&client| _ = refresh(&mut swarm, client));
        assert_eq!(swarm.table(clients[0]).shard().depth(), 2);

        swarm.cut = Some(1);
        let took = swarm.run_until(|swarm| {
            clients
                .iter()
                .for_each(|&client| swarm.with_client(client, |it, now| it.find_holders(now, span)));
            clients.iter().all(|&client| swarm.sees(client, near_holder))
        });
        assert!(took < 4.0, "seed {seed}: the last client took {took} s");
    }
}

#[test]
fn a_peer_that_answers_a_session_is_no_longer_held_to_be_down() {
    let mut swarm = Swarm::new(8, 1);
    let (far, _, client) = (swarm.add_pinned(1, 0..8), swarm.add_pinned(0, 0..8), swarm.add_client(0));
    swarm.run_for(20.0);
    swarm.cut = Some(1);
    swarm.run_for(20.0);
    refresh(&mut swarm, client);
    let id = swarm.id(far);
    assert!(swarm.table(client).is_reported_down(id));

    swarm.with_client(client, |discovery, _| discovery.observe_round_trip(id, Duration::from_millis(200)));
    assert!(swarm.sees(client, far));
}

#[test]
fn a_long_search_for_holders_costs_little() {
    let mut swarm = Swarm::new(8, 1);
    (0..30).for_each(|_| _ = swarm.add_pinned(0, 0..4));
    let client = swarm.add_client(1);
    swarm.run_for(20.0);
    refresh(&mut swarm, client);
    swarm.cut = Some(1);
    for _ in 0..6000 {
        swarm.with_client(client, |discovery, now| discovery.find_holders(now, Span::new(4, 8)));
        swarm.run_for(0.01);
    }
    assert!(swarm.sent_far < 3 * 60, "{} messages in a minute", swarm.sent_far);
}

#[test]
fn a_survey_lists_no_dead_peer_though_most_died_together_and_some_had_been_slandered() {
    let mut swarm = Swarm::new(8, 1);
    let peers: Vec<_> = (0..60).map(|nth| swarm.add_pinned(nth % 2, 0..8)).collect();
    swarm.run_for(60.0);
    let slanderer = swarm.id(peers[2]);
    for node in [peers[0], peers[1], peers[0], peers[1]] {
        swarm.with_member(node, |member, now| {
            let report = GossipEntry { down_for_ms: Some(0), ..GossipEntry::new(member.advert().clone()) };
            member.handle_message(now, slanderer, Message::Gossip(vec![report]));
        });
    }
    swarm.run_for(20.0);
    assert!(swarm.table(0).live().any(|advert| advert.is_slandered));
    let (dead, alive) = peers.split_at(45);
    dead.iter().for_each(|&node| swarm.kill(node));
    swarm.run_for(60.0);

    let client = swarm.add_client(0);
    swarm.with_client(client, |discovery, now| discovery.survey(now));
    swarm.run_until(|swarm| !swarm.with_client(client, |discovery, _| discovery.is_surveying()));
    assert_eq!(dead.iter().filter(|&&node| swarm.sees(client, node)).count(), 0);
    assert!(alive.iter().all(|&node| swarm.sees(client, node)));
}

/// 160 peers in about eight shards.
fn sharded(gossip: bool) -> (Swarm, Vec<usize>) {
    let mut swarm = Swarm::following(Strategy { shard_size: 36, gossip, ..Strategy::default() }, 8, 1);
    swarm.dht_lag = Duration::from_secs(1);
    let peers = (0..160).map(|nth| swarm.add_pinned(nth % 4, 0..8)).collect();
    swarm.run_for(150.0);
    (swarm, peers)
}

/// Which of `peers` a new client's tour lists, and how many seconds it takes.
fn tour(swarm: &mut Swarm, peers: &[usize]) -> (Vec<usize>, f32) {
    let client = swarm.add_client(0);
    let config = swarm.config(client);
    swarm.with_client(client, |discovery, now| discovery.tour(now, &config));
    let took = swarm.run_until(|swarm| swarm.with_client(client, |it, _| it.listing().is_some()));
    let listing = swarm.with_client(client, |discovery, _| discovery.listing()).unwrap();
    assert!(!listing.is_partial);
    assert!(swarm.table(client).entries().count() < 80, "sessions are routed within one shard");
    let times_listed = |peer| listing.adverts.iter().filter(|it| it.contact.id == swarm.id(peer)).count();
    (peers.iter().flat_map(|&peer| vec![peer; times_listed(peer)]).collect(), took)
}

#[test]
fn a_tour_lists_each_live_peer_of_every_shard_once_though_a_third_have_just_died() {
    let (mut swarm, peers) = sharded(true);
    for _ in 0..8 {
        let (listed, took) = tour(&mut swarm, &peers);
        assert_eq!(listed, peers);
        assert!(took < 3.0, "{took} s");
    }
    let (dead, alive) = peers.split_at(53);
    dead.iter().for_each(|&peer| swarm.kill(peer));
    assert_eq!(tour(&mut swarm, alive).0, alive);
    swarm.run_for(30.0);
    assert_eq!(tour(&mut swarm, &peers).0, alive);
}

#[test]
fn without_gossip_a_tour_reads_every_shard_from_the_dht() {
    let (mut swarm, peers) = sharded(false);
    for _ in 0..8 {
        assert_eq!(tour(&mut swarm, &peers).0, peers);
    }
}

// Known issue: journal/bugs/membership-one-liar-falsifies-a-shard-s-listing.md
#[test]
#[should_panic(expected = "live peers were not listed")]
fn one_peer_that_reports_its_shard_down_hides_nobody_from_a_tour() {
    let (mut swarm, peers) = sharded(true);
    for peer in peers.repeat(3) {
        swarm.slanderer = Some(peer);
        assert!(tour(&mut swarm, &peers).0 == peers, "live peers were not listed");
    }
}

// Known issue: journal/bugs/membership-a-client-takes-a-sync-that-it-never-asked-for.md
#[test]
#[should_panic(expected = "a stranger's report was believed")]
fn a_sync_that_nobody_asked_for_reports_nobody_down() {
    let mut swarm = Swarm::new(8, 1);
    let peer = swarm.add_pinned(0, 0..8);
    swarm.run_for(20.0);
    let [client, stranger] = [0; 2].map(|region| swarm.add_client(region));
    refresh(&mut swarm, client);
    swarm.run_for(20.0);
    let advert = swarm.with_member(peer, |member, _| member.advert().clone());
    let entries = vec![GossipEntry { down_for_ms: Some(0), ..GossipEntry::new(advert) }];
    let (from, reply) = (swarm.id(stranger), Message::SyncReply { depth: 0, is_complete: true, entries });
    swarm.with_client(client, |discovery, now| discovery.handle_message(now, from, reply));
    assert!(swarm.sees(client, peer), "a stranger's report was believed");
}
