use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use futures::StreamExt;
use libp2p::swarm::SwarmEvent;
use relay_model::{ModelError, ModelSpec, Part, export};
use relay_protocol::Holding;

use super::*;
use crate::address::{multiaddr, socket_of};
use crate::wire::{Opened, Opener};
use crate::{Identity, NodeOptions, Peer, PeerOptions, transport};

/// A node that gives every answer with its last bit flipped, and counts them.
async fn liar(model: Arc<Model>, lies: Arc<AtomicU32>) -> JoinAddress {
    let identity = Identity::random();
    let mut swarm = transport::swarm(&identity, None, None, Opener::answering(WEIGHTS_PROTOCOL));
    swarm.listen_on(multiaddr(([127, 0, 0, 1], 0).into())).unwrap();
    let SwarmEvent::NewListenAddr { address, .. } = swarm.select_next_some().await else { unreachable!() };
    tokio::spawn(async move {
        loop {
            let SwarmEvent::Behaviour(Opened { mut stream, .. }) = swarm.select_next_some().await else {
                continue;
            };
            while let Ok(ask) = read(&mut stream, 16).await {
                let checkpoint = model.checkpoint().unwrap();
                let mut answer = match postcard::from_bytes(&ask).unwrap() {
                    Ask::Manifest => checkpoint.manifest_bytes().to_vec(),
                    Ask::Chunk(chunk) => checkpoint.read_chunk(chunk).unwrap(),
                };
                *answer.last_mut().unwrap() ^= 1;
                lies.fetch_add(1, Ordering::Relaxed);
                let _ = write(&mut stream, &framed(&answer)).await;
            }
        }
    });
    JoinAddress::new(identity.id(), socket_of(&address).unwrap())
}

#[tokio::test]
async fn nothing_that_a_liar_gives_is_kept() {
    let (files, disk) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    export(&Model::open(&ModelSpec::Seeded(2)).unwrap(), files.path()).unwrap();
    let whole = Arc::new(Model::open(&ModelSpec::Path(files.path().into())).unwrap());
    let (hash, lies) = (whole.info().manifest.unwrap(), Arc::new(AtomicU32::new(0)));
    let liar = liar(whole.clone(), lies.clone()).await;
    let honest =
        Peer::start(PeerOptions::new(NodeOptions::new(whole, Vec::new()), Holding::Any(0))).await.unwrap();
    let both = [liar, honest.address().clone()];

    let refused = fetch_model(&both[..1], None, "it", hash, disk.path()).await;
    assert!(matches!(refused, Err(NetError::Model(ModelError::BadManifest { .. }))));
    let model = Arc::new(fetch_model(&both, None, "it", hash, disk.path()).await.unwrap());

    let before = lies.load(Ordering::Relaxed);
    let refused = fetch_ends(&NodeOptions::new(model.clone(), both[..1].into())).await;
    assert!(matches!(refused, Err(NetError::NoWeights(Part::Ends))));
    assert!(lies.load(Ordering::Relaxed) > before && !model.checkpoint().unwrap().has_begun(Part::Ends));
    fetch_ends(&NodeOptions::new(model, both.into())).await.unwrap();
}
