//! A client's small buckets. A puppet has no gossip, so all that it finds comes from the DHT.

use libp2p::kad::KBucketKey;

use super::*;
use crate::settings::PARALLELISM;

/// Many times what one of a client's buckets holds.
const PEERS: usize = 40;

impl TestSwarm {
    /// A swarm, and a client that has said hello to every peer.
    async fn with_a_travelled_client() -> (TestSwarm, usize) {
        let mut test_swarm = TestSwarm::of(PEERS, Duration::ZERO).await;
        test_swarm.has_real_clients = true;
        let client = test_swarm.add_as(Reachability::Client { has_port: false }).await;
        for peer in 0..PEERS {
            test_swarm.send(client, peer, 0);
            test_swarm.receive(peer).await;
            test_swarm.send(peer, client, 0);
            test_swarm.receive(client).await;
        }
        (test_swarm, client)
    }

    fn in_buckets_of(&mut self, node: usize) -> Vec<usize> {
        let mut members = Vec::new();
        for bucket in self.node(node).swarm.behaviour_mut().kademlia.kbuckets() {
            members.extend(bucket.iter().map(|entry| *entry.node.key.preimage()));
        }
        (0..PEERS).filter(|&peer| members.contains(&peer_id(self.id(peer)))).collect()
    }

    /// Each live peer announces its own number as its version.
    async fn announce_all(&mut self) -> Vec<u64> {
        let live = Vec::from_iter((0..PEERS).filter(|&peer| self.nodes[peer].is_some()));
        for &peer in &live {
            self.announce(peer, peer, peer as u64).await;
        }
        live.into_iter().map(|peer| peer as u64).collect()
    }

    /// Whether one lookup finds all of these versions. News of lost connections is skipped.
    async fn finds(&mut self, node: usize, versions: &[u64]) -> bool {
        let dht_key = self.dht_key();
        self.node(node).machine.outputs.push_back(Output::Lookup(dht_key));
        loop {
            if let Input::Found { adverts, .. } = self.input(node).await {
                let found = Vec::from_iter(adverts.iter().flatten().map(|advert| advert.version));
                return versions.iter().all(|version| found.contains(version));
            }
        }
    }
}

#[tokio::test]
async fn a_client_finds_every_holder_even_after_all_in_its_buckets_have_gone() {
    let (mut test_swarm, client) = TestSwarm::with_a_travelled_client().await;
    let everyone = test_swarm.announce_all().await;
    assert!(test_swarm.finds(client, &everyone).await);

    let members = test_swarm.in_buckets_of(client);
    assert!(members.len() < PEERS * 3 / 4, "its buckets are not small: {members:?}");
    // The first peer is the one that it joined by.
    members.into_iter().chain([0]).for_each(|peer| test_swarm.nodes[peer] = None);
    let survivors = test_swarm.announce_all().await;
    // The first lookup may only learn that they have gone.
    test_swarm.finds(client, &survivors).await;
    assert!(test_swarm.finds(client, &survivors).await);
}

#[tokio::test]
async fn a_client_begins_a_lookup_with_the_nearest_peers_that_it_has_met() {
    let (mut test_swarm, client) = TestSwarm::with_a_travelled_client().await;
    for number in 0..3 {
        let dht_key = DhtKey { number, ..test_swarm.dht_key() };
        let key = test_swarm.node(client).with_dht(|dht, kad| {
            dht.lookup(kad, dht_key);
            KBucketKey::new(kad.store_mut().key(dht_key))
        });
        let mut nearest = Vec::from_iter(0..PEERS);
        nearest.sort_by_key(|&peer| key.distance(&KBucketKey::from(peer_id(test_swarm.id(peer)))));
        let members = test_swarm.in_buckets_of(client);
        assert!(nearest[..PARALLELISM.get()].iter().all(|peer| members.contains(peer)));
    }
}

#[tokio::test]
async fn a_client_that_has_lost_everyone_finds_its_way_back_by_the_node_that_it_joined_by() {
    let (mut test_swarm, client) = TestSwarm::with_a_travelled_client().await;
    // This may make a spare of that node.
    test_swarm.finds(client, &[]).await;
    for peer in 0..PEERS {
        let peer = peer_id(test_swarm.id(peer));
        test_swarm.node(client).with_dht(|dht, kad| dht.on_dial_failed(kad, &peer));
    }
    test_swarm.announce(1, 1, 1).await;
    assert!(test_swarm.finds(client, &[1]).await);
}
