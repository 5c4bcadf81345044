//! A swarm that has split into shards, on real sockets. Its peers share this process, since no flag makes shards small.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use relay_model::{Model, ModelSpec};
use relay_net::{Client, NodeOptions, Peer, PeerOptions, peer_name};
use relay_protocol::{Holding, Span, Strategy};

use crate::harness::{PATIENCE, status};

const PEERS: usize = 40;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_lists_the_peers_of_every_shard() {
    let model = Arc::new(Model::open(&ModelSpec::Seeded(2)).unwrap());
    let strategy = Strategy { shard_size: 16, ..Strategy::default() };
    let node = |join| NodeOptions { strategy: strategy.clone(), ..NodeOptions::new(model.clone(), join) };
    let founder = Peer::join(PeerOptions::new(node(Vec::new()), Holding::Any(0))).await.unwrap();
    let joining = || node(vec![founder.address().clone()]);
    let serve = |_| Peer::join(PeerOptions::new(joining(), Holding::Pinned(Span::new(0, 2))));
    let peers = try_join_all((0..PEERS).map(serve)).await.unwrap();
    let names = BTreeSet::from_iter(peers.iter().map(|peer| peer_name(peer.address().0.id)));

    let lists_all_once_split = async {
        loop {
            tokio::time::sleep(Duration::from_millis(500)).await;
            let has_split = Client::start(joining()).unwrap().survey().await.len() < PEERS / 2;
            let status = status(&founder.address().to_string());
            let listed = status["peers"].as_array().unwrap().iter().filter(|peer| peer["state"] == "serving");
            if has_split && names == listed.map(|peer| peer["peer"].as_str().unwrap().to_owned()).collect() {
                return status;
            }
        }
    };
    let status = tokio::time::timeout(PATIENCE, lists_all_once_split).await.expect("a peer is never listed");
    assert_eq!(status["blocks"][0]["holders"], PEERS);
}
