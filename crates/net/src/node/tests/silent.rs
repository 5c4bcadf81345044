//! Connections that fall silent while their node can still be dialed, as after a router has got a new address.

use std::sync::Mutex;

use socket2::{SockRef, Socket};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

use super::*;
use crate::settings::USER_TIMEOUT;

/// The socket that node 1 talks to, and the task that passes bytes on.
type Connection = (Socket, JoinHandle<()>);

/// The way from node 1 to node 0, and a lock that new connections wait for.
#[derive(Clone, Default)]
struct Router(Arc<Mutex<Vec<Connection>>>, Arc<tokio::sync::Mutex<()>>);

impl Router {
    async fn between_a_client_and_a_peer() -> (Router, TestSwarm) {
        Router::before_a_peer(false).await
    }

    /// If the peer `says_where` it listens, it names the router.
    async fn before_a_peer(says_where: bool) -> (Router, TestSwarm) {
        let (router, mut test_swarm) = (Router::default(), TestSwarm::of(1, Duration::ZERO).await);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let peer: SocketAddr = test_swarm.adverts[0].contact.address.0.parse().unwrap();
        let door = listener.local_addr().unwrap();
        test_swarm.adverts[0].contact = JoinAddress::new(test_swarm.id(0), door).0;
        let Router(connections, lock) = router.clone();
        tokio::spawn(async move {
            while let Ok((mut inner, _)) = listener.accept().await {
                drop(lock.lock().await);
                let mut outer = TcpStream::connect(peer).await.unwrap();
                let socket = SockRef::from(&inner).try_clone().unwrap();
                // Neither end is told when the task is stopped.
                let held = SockRef::from(&outer).try_clone().unwrap();
                tokio::spawn(async move { (std::future::pending::<()>().await, held) });
                let pass = async move { drop(tokio::io::copy_bidirectional(&mut inner, &mut outer).await) };
                connections.lock().unwrap().push((socket, tokio::spawn(pass)));
            }
        });
        // Otherwise the client would learn of a way round the router.
        test_swarm.node(0).wire.on_own_move(says_where.then_some(door));
        test_swarm.add_as(Reachability::Client { has_port: false }).await;
        test_swarm.send(1, 0, 1);
        assert_eq!(test_swarm.receive(0).await, 1);
        test_swarm.run_for(Duration::from_millis(300)).await;
        (router, test_swarm)
    }

    /// Its kernel still acknowledges.
    fn pass_nothing_on(&self) {
        self.0.lock().unwrap().iter().for_each(|(_, task)| task.abort());
    }

    #[cfg(target_os = "linux")]
    fn drop_packets(&self) {
        use nix::libc::{BPF_K, BPF_RET};
        for (socket, _) in self.0.lock().unwrap().iter() {
            socket.attach_filter(&[socket2::SockFilter::new((BPF_RET | BPF_K) as u16, 0, 0, 0)]).unwrap();
        }
    }

    fn connections(&self) -> usize {
        self.0.lock().unwrap().len()
    }
}

/// The ping that was lost comes again, both sides hear of the loss, and the answer takes the new way.
async fn expect_a_new_connection(mut test_swarm: TestSwarm) {
    let began = Instant::now();
    test_swarm.send(1, 0, 2);
    assert!(matches!(test_swarm.input(1).await, Input::Lost(_)));
    assert!(began.elapsed() < USER_TIMEOUT, "only its timeout ended the connection");
    assert!(matches!(test_swarm.input(0).await, Input::Lost(_)));
    assert_eq!(test_swarm.receive(0).await, 2);
    test_swarm.send(0, 1, 3);
    assert_eq!(test_swarm.receive(1).await, 3);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_connection_on_which_nothing_is_acknowledged_is_replaced_before_it_times_out() {
    let (router, test_swarm) = Router::between_a_client_and_a_peer().await;
    router.drop_packets();
    expect_a_new_connection(test_swarm).await;
}

#[tokio::test]
async fn where_the_system_does_not_tell_that_so_is_one_on_which_a_ping_is_not_answered() {
    let (router, mut test_swarm) = Router::between_a_client_and_a_peer().await;
    test_swarm.node(1).wire.forget_sockets();
    router.pass_nothing_on();
    expect_a_new_connection(test_swarm).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_node_that_acknowledges_and_does_not_answer_is_not_dialed_again() {
    let (router, mut test_swarm) = Router::between_a_client_and_a_peer().await;
    let before = router.connections();
    router.pass_nothing_on();
    test_swarm.send(1, 0, 2);
    test_swarm.run_for(Duration::from_secs(3)).await;
    assert!(router.connections() == before && test_swarm.node(1).machine.inputs.is_empty());
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_client_asks_again_on_the_new_connection_if_the_old_one_acknowledges_again_and_has_brought_nothing()
{
    let (router, mut test_swarm) = Router::between_a_client_and_a_peer().await;
    let peer = test_swarm.id(0);
    router.pass_nothing_on();
    router.drop_packets();
    let old = Vec::from_iter(router.0.lock().unwrap().iter().map(|it| it.0.try_clone().unwrap()));
    let door = router.1.lock().await;
    test_swarm.send(1, 0, 2);
    while !test_swarm.node(1).wire.waits_for(peer) {
        test_swarm.run_for(Duration::from_millis(20)).await;
    }
    old.iter().for_each(|socket| socket.detach_filter().unwrap());
    while old.iter().all(|socket| socket.peek(&mut [std::mem::MaybeUninit::uninit()]).is_err()) {
        test_swarm.run_for(Duration::from_millis(20)).await;
    }
    test_swarm.run_for(Duration::from_millis(100)).await;
    drop(door);
    assert!(matches!(test_swarm.input(0).await, Input::Lost(_)));
    assert_eq!(test_swarm.receive(0).await, 2);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn and_so_it_does_if_the_old_one_has_brought_only_other_messages() {
    let (router, mut test_swarm) = Router::between_a_client_and_a_peer().await;
    let peer = test_swarm.id(0);
    router.drop_packets();
    let door = router.1.lock().await;
    test_swarm.send(1, 0, 2);
    while !test_swarm.node(1).wire.waits_for(peer) {
        test_swarm.run_for(Duration::from_millis(20)).await;
    }
    router.0.lock().unwrap().iter().for_each(|(socket, _)| socket.detach_filter().unwrap());
    assert_eq!(test_swarm.receive(0).await, 2);
    test_swarm.send(0, 1, 3);
    assert_eq!(test_swarm.receive(1).await, 3);
    drop(door);
    assert!(matches!(test_swarm.input(0).await, Input::Lost(_)));
    assert_eq!(test_swarm.receive(0).await, 2);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_silent_connection_stays_if_its_node_cannot_be_dialed() {
    let (router, mut test_swarm) = Router::between_a_client_and_a_peer().await;
    let (elsewhere, calls) = super::strangers::third_party().await;
    test_swarm.adverts[0].contact = JoinAddress::new(test_swarm.id(0), elsewhere).0;
    router.drop_packets();
    test_swarm.send(1, 0, 2);
    while calls.load(std::sync::atomic::Ordering::Relaxed) == 0 {
        test_swarm.run_for(Duration::from_millis(50)).await;
    }
    router.0.lock().unwrap().iter().for_each(|(socket, _)| socket.detach_filter().unwrap());
    assert_eq!(test_swarm.receive(0).await, 2);
    assert!(test_swarm.node(1).machine.inputs.is_empty());
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_false_address_that_was_named_last_does_not_keep_a_silent_connection_in_use() {
    let (router, mut test_swarm) = Router::before_a_peer(true).await;
    let (elsewhere, _) = super::strangers::third_party().await;
    let lie = JoinAddress::new(test_swarm.id(0), elsewhere).0;
    router.drop_packets();
    let (began, node) = (Instant::now(), test_swarm.node(1));
    let (message, stranger) = (Message::Gossip(Vec::new()), Some(relay_protocol::SourceIp(7)));
    node.wire.send(&mut node.swarm, Time::ZERO, lie.id, Some(&lie.address), message, stranger);
    assert!(matches!(test_swarm.input(1).await, Input::Lost(_)));
    assert!(began.elapsed() < USER_TIMEOUT, "only its timeout ended the connection");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn nor_do_ever_new_ones_of_any_kind() {
    for kind in ["closed port", "relay", "nonsense"] {
        let (router, mut test_swarm) = Router::before_a_peer(true).await;
        let (began, to) = (Instant::now(), test_swarm.id(0));
        router.drop_packets();
        while test_swarm.node(1).machine.inputs.is_empty() {
            let closed = JoinAddress::new(
                Identity::random().id(),
                ([127, 0, 0, rand::random_range(2..250)], 9).into(),
            );
            let lie = match kind {
                "closed port" => closed.0.address,
                "relay" => crate::address::through(&closed.0),
                _ => relay_protocol::Address(kind.into()),
            };
            let (node, message) = (test_swarm.node(1), Message::Gossip(Vec::new()));
            node.wire.send(
                &mut node.swarm,
                Time::ZERO,
                to,
                Some(&lie),
                message,
                Some(relay_protocol::SourceIp(7)),
            );
            test_swarm.run_for(Duration::from_millis(20)).await;
            assert!(began.elapsed() < USER_TIMEOUT, "{kind}: only its timeout ends the connection");
        }
        test_swarm.send(1, 0, 2);
        assert!(matches!(test_swarm.input(0).await, Input::Lost(_)), "{kind}");
    }
}
