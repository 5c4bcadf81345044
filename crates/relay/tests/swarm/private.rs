//! A private swarm works for those who have its key, and for nobody else.

use std::sync::Arc;

use futures::StreamExt;
use relay_model::{Model, ModelSpec, Sampling};
use relay_net::{Client, NodeOptions, Peer, PeerOptions, SwarmKey};
use relay_protocol::{GenerateError, Holding, Request, SessionEvent};

use crate::harness::{Process, Session, relay, status};

#[test]
fn without_its_key_nobody_joins_reads_or_uses_a_private_swarm() {
    let folder = tempfile::tempdir().unwrap();
    let [ours, other] = ["ours", "other"].map(|name| folder.path().join(name));
    for file in [&ours, &other] {
        Process::start(&mut relay(&format!("key {}", file.display()))).expect_exit(0);
    }
    let mut up = Process::start(&mut relay(&format!(
        "up --model seeded:8 --peers 2 --http 127.0.0.1:0 --swarm-key {}",
        ours.display()
    )));
    let address = up.until_event("listening").text("address").to_owned();
    up.until_event("ready");
    let as_member = format!("{address} --swarm-key {}", ours.display());

    let mut strangers = Vec::new();
    for key in [String::new(), format!("--swarm-key {}", other.display())] {
        for command in ["serve", "status", "generate Lanternfish"] {
            strangers.push(Process::start(&mut relay(&format!("{command} --join {address} {key}"))));
        }
    }
    barge_in(&address, [None, Some(SwarmKey::load(&other).unwrap())]);
    strangers.iter_mut().for_each(|stranger| stranger.expect_error(1, &["no node answers", "--swarm-key"]));

    assert_eq!(status(&as_member)["peers"].as_array().unwrap().len(), 2);
    Session::start(&as_member, "seeded:8", &[1, 2, 3], 7, 20).finish();
}

/// The commands give up at the first refusal. These nodes know the model, and go straight for the DHT and the peers.
#[tokio::main(flavor = "current_thread")]
async fn barge_in(address: &str, keys: [Option<SwarmKey>; 2]) {
    let model = Arc::new(Model::open(&ModelSpec::Seeded(8)).unwrap());
    let attempt = async |key| {
        let options =
            || NodeOptions { key, ..NodeOptions::new(model.clone(), vec![address.parse().unwrap()]) };
        let peer = Peer::start(PeerOptions::new(options(), Holding::Any(8))).await.unwrap();
        let client = Client::start(options()).unwrap();
        let mut session = client.generate(Request::new(vec![1, 2, 3], 5, Sampling::new(7, 0.0)));
        assert_eq!(client.survey().await, []);
        assert_eq!(session.next().await, Some(SessionEvent::Failed(GenerateError::Unreachable)));
        assert_eq!(peer.monitor().report().await.unwrap().tally.messages_received, 0);
    };
    futures::future::join_all(keys.map(attempt)).await;
}
