//! Our Noise and yamux against libp2p's own.

use futures::{AsyncReadExt, AsyncWriteExt, StreamExt};
use libp2p::swarm::SwarmEvent;
use libp2p::{PeerId, tcp};

use super::*;
use crate::wire::{Opened, Opener, PROTOCOL};

fn ours() -> Swarm<Opener> {
    swarm(&Identity::random(), None, None, Opener::new(PROTOCOL))
}

fn stock() -> Swarm<Opener> {
    let keys = identity::Keypair::generate_ed25519();
    let connections = tcp::tokio::Transport::default()
        .upgrade(Version::V1)
        .authenticate(libp2p::noise::Config::new(&keys).unwrap())
        .multiplex(libp2p::yamux::Config::default());
    let config = swarm::Config::with_tokio_executor();
    Swarm::new(connections.boxed(), Opener::new(PROTOCOL), keys.public().to_peer_id(), config)
}

/// Writes many windows' worth while it reads as much from `other`.
async fn exchange(swarm: &mut Swarm<Opener>, other: PeerId) {
    let Opened { stream, lease: _lease, .. } = loop {
        match swarm.select_next_some().await {
            SwarmEvent::ConnectionEstablished { peer_id, .. } => assert_eq!(peer_id, other),
            SwarmEvent::Behaviour(opened) => break opened,
            _ => {}
        }
    };
    let sent: Vec<u8> = (0..3_000_000u32).map(|n| (n % 251) as u8).collect();
    let ((mut reader, mut writer), mut received) = (stream.split(), Vec::new());
    let write = async {
        writer.write_all(&sent).await?;
        writer.close().await
    };
    tokio::try_join!(write, reader.read_to_end(&mut received)).unwrap();
    assert!(received == sent);
}

#[tokio::test]
async fn long_streams_pass_both_ways_whoever_dials() {
    for (mut dialer, mut listener) in [(ours(), stock()), (stock(), ours()), (ours(), ours())] {
        listener.listen_on("/ip4/127.0.0.1/tcp/0".parse().unwrap()).unwrap();
        let SwarmEvent::NewListenAddr { address, .. } = listener.select_next_some().await else {
            panic!("it does not listen");
        };
        dialer.dial(address).unwrap();
        let ids = (*dialer.local_peer_id(), *listener.local_peer_id());
        let both = async { tokio::join!(exchange(&mut dialer, ids.1), exchange(&mut listener, ids.0)) };
        tokio::time::timeout(Duration::from_secs(60), both).await.unwrap();
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_dial_gets_through_a_link_that_is_up_only_between_two_of_tcp_s_syns() {
    use libp2p::core::transport::{DialOpts, PortUse};
    use nix::libc::{BPF_K, BPF_RET};

    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let link = socket2::SockRef::from(&listener);
    let cut = || link.attach_filter(&[socket2::SockFilter::new((BPF_RET | BPF_K) as u16, 0, 0, 0)]).unwrap();
    cut();
    let options = DialOpts { role: libp2p::core::Endpoint::Dialer, port_use: PortUse::New };
    let address = crate::address::multiaddr(listener.local_addr().unwrap());
    let dial = tokio::spawn(socket::sockets().dial(address, options).unwrap());
    tokio::time::sleep(Duration::from_millis(1200)).await;
    link.detach_filter().unwrap();
    tokio::time::sleep(Duration::from_millis(700)).await;
    cut();
    tokio::time::timeout(DIAL_TIMEOUT, dial).await.expect("the dial has missed its chance").unwrap().unwrap();
}

/// An address that takes two sockets, and then passes the one with this number on to a listener. The other gets nothing, and is
/// given to the caller.
#[cfg(target_os = "linux")]
async fn router_that_passes(
    number: usize,
) -> (std::net::SocketAddr, tokio::task::JoinHandle<tokio::net::TcpStream>) {
    let mut listener = ours();
    listener.listen_on(crate::address::multiaddr(([127, 0, 0, 1], 0).into())).unwrap();
    let SwarmEvent::NewListenAddr { address, .. } = listener.select_next_some().await else { unreachable!() };
    tokio::spawn(listener.for_each(|_| async {}));
    let router = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let door = router.local_addr().unwrap();
    let route = async move {
        let mut sockets = vec![router.accept().await.unwrap().0, router.accept().await.unwrap().0];
        let mut inner = sockets.remove(number);
        let mut outer = tokio::net::TcpStream::connect(socket_of(&address).unwrap()).await.unwrap();
        tokio::spawn(async move { tokio::io::copy_bidirectional(&mut inner, &mut outer).await });
        sockets.remove(0)
    };
    (door, tokio::spawn(route))
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_dial_that_is_cut_off_in_its_handshake_is_begun_again() {
    let (mut dialer, (door, _first)) = (ours(), router_that_passes(1).await);
    dialer.dial(crate::address::multiaddr(door)).unwrap();
    assert!(matches!(dialer.select_next_some().await, SwarmEvent::ConnectionEstablished { .. }));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn of_two_dials_to_one_address_each_connection_has_its_own_socket() {
    for number in [0, 1] {
        let opener = |parts: CircuitParts| Opener::new(PROTOCOL).with_sockets(parts.new_sockets);
        let mut dialer =
            swarm_with_circuits(&Identity::random(), None, None, &CALLS_BUDGET, DIAL_TIMEOUT, opener);
        let (door, other) = router_that_passes(number).await;
        (0..2).for_each(|_| dialer.dial(crate::address::multiaddr(door)).unwrap());
        assert!(matches!(dialer.select_next_some().await, SwarmEvent::ConnectionEstablished { .. }));
        let socket = dialer.behaviour().new_sockets.take(door);
        drop(other.await);
        while !matches!(dialer.select_next_some().await, SwarmEvent::OutgoingConnectionError { .. }) {}
        assert!(socket.acknowledged().is_some(), "it is the socket of the dial that has failed");
    }
}

#[tokio::test]
async fn a_dial_that_connects_late_has_its_whole_time_to_shake_hands() {
    let (time, to) = (Duration::from_millis(100), ([127, 0, 0, 1], 1).into());
    let (sockets, open) = (NewSockets::default(), Arc::new(0));
    let mut connected = None;
    let dial = async {
        tokio::time::sleep(time / 2).await;
        connected = Some(std::time::Instant::now());
        sockets.add(to, Descriptor(Arc::downgrade(&open)), false);
        std::future::pending::<io::Result<()>>().await
    };
    let error = staggered::within(time, dial, (sockets.clone(), to)).await.unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::TimedOut);
    assert!(connected.unwrap().elapsed() >= time);
}
