//! A swarm whose release computes other bits with the same weights is told apart from one that runs another model.

use std::fs;
use std::future::poll_fn;
use std::pin::Pin;

use futures::{AsyncWriteExt, StreamExt};
use libp2p::core::Transport;
use libp2p::core::muxing::StreamMuxerExt;
use libp2p::core::transport::{ListenerId, TransportEvent};
use libp2p::core::upgrade::Version;
use libp2p::pnet::{PnetConfig, PreSharedKey};
use libp2p::{identity, noise, tcp, yamux};
use relay_model::{Model, ModelInfo};
use relay_net::SwarmKey;
use tokio::runtime::Runtime;

use crate::harness::Machine;
use crate::hostile::frame;
use crate::tiny::Gguf;

/// Starts a node that only says hello, with `model`. It gives the node's address.
async fn greeter(model: ModelInfo, key: SwarmKey) -> String {
    let (keys, key) = (identity::Keypair::generate_ed25519(), PreSharedKey::new(key.to_bytes()));
    let mut transport = tcp::tokio::Transport::default()
        .and_then(move |socket, _| PnetConfig::new(key).handshake(socket))
        .upgrade(Version::V1)
        .authenticate(noise::Config::new(&keys).unwrap().with_prologue(key.to_key_file().into_bytes()))
        .multiplex(yamux::Config::default())
        .boxed();
    transport.listen_on(ListenerId::next(), "/ip4/127.0.0.1/tcp/0".parse().unwrap()).unwrap();
    let address = poll_fn(|cx| Pin::new(&mut transport).poll(cx)).await.into_new_address().unwrap();
    let hello = frame(&postcard::to_stdvec(&(0u8, Some(model), None::<()>, None::<u16>)).unwrap());
    tokio::spawn(async move {
        while let Some(TransportEvent::Incoming { upgrade, .. }) = transport.next().await {
            let hello = hello.clone();
            tokio::spawn(async move {
                let (_, mut muxer) = upgrade.await.ok()?;
                let stream = poll_fn(|cx| muxer.poll_inbound_unpin(cx)).await.ok()?;
                tokio::spawn(
                    async move { while poll_fn(|cx| muxer.poll_inbound_unpin(cx)).await.is_ok() {} },
                );
                let (_, mut stream) =
                    multistream_select::listener_select_proto(stream, [relay_net::PROTOCOL]).await.ok()?;
                stream.write_all(&hello).await.ok()?;
                stream.flush().await.ok()?;
                futures::io::copy(stream, &mut futures::io::sink()).await.ok()
            });
        }
    });
    format!("{address}/p2p/{}", keys.public().to_peer_id())
}

#[test]
fn an_upgraded_peer_is_told_who_must_upgrade_by_a_node_that_it_names_or_remembers_and_the_founder_goes_first()
{
    let (ada, runtime) = (Machine::new(), Runtime::new().unwrap());
    let file = Gguf::tiny(2).write(&ada.path(""), "tiny.gguf");
    let ours = Model::open(&file.to_str().unwrap().parse().unwrap()).unwrap().info().clone();
    let key = SwarmKey::create(&ada.path("key")).unwrap();
    // That is the id which 9e0cf4a4 gives a quantised model.
    let old = runtime.block_on(greeter(ModelInfo { id: ours.lasting_id(), ..ours }, key));

    let flags = "--span 0 --swarm-key key --model tiny.gguf";
    let founder = ada.serve(&format!("{flags} --data founder"));
    drop(ada.serve(&format!("{flags} --data own --join {}", founder.address)));
    drop(founder);
    for folder in ["founder/peers", "own/peers"].map(|it| ada.path(it)) {
        fs::create_dir_all(&folder).unwrap();
        fs::write(folder.join(old.rsplit('/').next().unwrap()), &old).unwrap();
    }

    let advice = ["an earlier release", "upgrades all at once"];
    for way_in in
        [format!("--join {old} --model tiny.gguf"), format!("--join {old} --data own"), "--data own".into()]
    {
        ada.run(&format!("serve --swarm-key key {way_in}")).expect_error(2, &advice);
    }
    let founder = ada.serve(&format!("{flags} --data founder"));
    assert!(founder.process.stderr().contains(advice[1]));
    ada.serve("--span 0 --swarm-key key --data own");
}
