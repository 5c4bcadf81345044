//! A client that looks at the swarm believes the DHT only of peers that answer.

use relay_protocol::*;

use crate::bench::{Bench, PEER, contact, node, node_config};

#[test]
fn an_advert_that_only_the_dht_has_is_listed_if_its_peer_answers() {
    let mut peers = [PEER, node(1)].map(Bench::of);
    let shelved = [&peers[1], &Bench::of(node(2))].map(|bench| bench.peer.advert().clone());
    let (mut client, mut now) = (Client::new(node_config(node(9), vec![contact(PEER)])), Time::ZERO);
    client.survey(now);
    while client.surveying() {
        match client.poll_output() {
            Some(Output::Send { to, message, .. }) => {
                let peer = peers.iter_mut().find(|bench| bench.peer.advert().contact.id == to);
                for (_, message) in peer.map_or(Vec::new(), |bench| bench.say(node(9), message)) {
                    client.handle(now, Input::Message { from: to, source: SourceIp(0), message });
                }
            }
            Some(Output::Lookup(dht_key)) => {
                client.handle(now, Input::Found { dht_key, adverts: Some(shelved.to_vec()) })
            }
            Some(_) => {}
            None => {
                now = client.poll_timeout().unwrap();
                client.handle(now, Input::Timeout);
            }
        }
    }
    let mut listed: Vec<_> = client.adverts().map(|advert| advert.contact.id).collect();
    listed.sort();
    assert_eq!(listed, [PEER, node(1)]);
}
