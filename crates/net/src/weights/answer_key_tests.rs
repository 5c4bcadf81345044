use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use relay_model::{Part, Sampling};
use relay_protocol::{Holding, Job, PeerEvent, Request, SessionEvent, Span, Verify};
use tokio::time::timeout;

use super::tests::{empty_copy, giver, whole_model};
use super::*;
use crate::edge::{Edge, Substream};
use crate::{Client, NodeOptions, Peer, PeerOptions};

/// A machine that computes one block wrongly.
struct Faulty(u16);

impl Edge for Faulty {
    fn wrap(&self, stream: Substream) -> Substream {
        stream
    }

    fn batch(&self, jobs: &mut [Job]) {
        for job in jobs.iter_mut().filter(|job| job.is_done() && job.span.contains(self.0)) {
            job.values.iter_mut().for_each(|value| *value *= 2.0);
        }
    }
}

#[tokio::test]
async fn a_client_fetches_the_one_block_on_which_two_holders_differ_and_names_the_faulty_one() {
    for block in [0, 1] {
        let (files, disk) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (whole, all) = (whole_model(files.path()), Span::new(0, 2));
        let founder = giver(whole.clone()).await;
        let options = |model| NodeOptions::new(model, vec![founder.address().clone()]);
        let mut peers = Vec::new();
        for edge in [Some(Arc::new(Faulty(block)) as Arc<dyn Edge>), None] {
            let node = NodeOptions { edge, ..options(whole.clone()) };
            let mut peer = Peer::join(PeerOptions::new(node, Holding::Pinned(all))).await.unwrap();
            while peer.next_event().await.unwrap() != PeerEvent::Serving(all) {}
            peers.push(peer);
        }
        let own = options(empty_copy(&whole, disk.path()));
        fetch_ends(&own).await.unwrap();
        let client = Client::start(own.clone()).unwrap();
        let named = async {
            loop {
                let request = Request::new(vec![1, 2, 3], 5, Sampling::new(1, 1.0));
                let mut session = client.generate(request.verifying(Verify::Always));
                while let Some(event) = session.next().await {
                    if let SessionEvent::Liar(peer) = event {
                        return peer;
                    }
                }
            }
        };
        assert_eq!(timeout(Duration::from_secs(120), named).await.unwrap(), peers[0].address().0.id);
        let is_fetched = |block| own.model.checkpoint().unwrap().has_begun(Part::Block(block));
        assert!(is_fetched(block) && !is_fetched(1 - block));
    }
}

#[tokio::test]
async fn it_does_so_after_the_node_that_it_joined_by_has_left() {
    let (files, disk) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (whole, all) = (whole_model(files.path()), Span::new(0, 2));
    let mut founder = giver(whole.clone()).await;
    let join = vec![founder.address().clone()];
    let mut peers = Vec::new();
    for edge in [Some(Arc::new(Faulty(1)) as Arc<dyn Edge>), None] {
        let node = NodeOptions { edge, ..NodeOptions::new(whole.clone(), join.clone()) };
        let mut peer = Peer::join(PeerOptions::new(node, Holding::Pinned(all))).await.unwrap();
        while peer.next_event().await.unwrap() != PeerEvent::Serving(all) {}
        peers.push(peer);
    }
    let own = NodeOptions::new(empty_copy(&whole, disk.path()), join);
    fetch_ends(&own).await.unwrap();
    let client = Client::start(own).unwrap();
    let named = async {
        while client.survey().await.iter().filter(|it| it.span == all && !it.state.is_loading()).count() < 2 {
        }
        founder.leave();
        while founder.next_event().await.unwrap() != PeerEvent::Left {}
        loop {
            let request = Request::new(vec![1, 2, 3], 5, Sampling::new(1, 1.0));
            let mut session = client.generate(request.verifying(Verify::Always));
            while let Some(event) = session.next().await {
                if let SessionEvent::Liar(peer) = event {
                    return peer;
                }
            }
        }
    };
    assert_eq!(timeout(Duration::from_secs(120), named).await.unwrap(), peers[0].address().0.id);
}
