//! Relayed peers on loopback, where nothing keeps anyone from dialing them but the address that they give.

use super::*;
use crate::reach::{RelayedPeer, start_relaying};

impl TestSwarm {
    /// Its first node takes relayed peers.
    async fn with_relay() -> TestSwarm {
        let mut test_swarm = TestSwarm::of(1, Duration::ZERO).await;
        let socket = test_swarm.adverts[0].contact.address.0.parse().unwrap();
        start_relaying(&mut test_swarm.node(0).swarm, socket, 64);
        test_swarm
    }

    async fn add_relayed_peer(&mut self) -> usize {
        let relayed_peer = self.add_as(Reachability::RelayedPeer(RelayedPeer::new())).await;
        self.adverts[relayed_peer].contact.address =
            self.until(|test_swarm, _| test_swarm.node(relayed_peer).reach.relayed_peer()?.news()).await.0;
        relayed_peer
    }
}

#[tokio::test]
async fn messages_keep_their_order_while_a_guest_leaves_its_circuit() {
    let mut test_swarm = TestSwarm::with_relay().await;
    let (relayed_peer, caller) = (test_swarm.add_relayed_peer().await, test_swarm.add().await);
    let (id, mut sent, mut ways) = (test_swarm.id(relayed_peer), 0, Vec::new());
    let stream = |test_swarm: &mut TestSwarm, cx: &mut Context<'_>| {
        // More than a circuit's window, so that it is still full when the direct way opens.
        for _ in 0..2000 {
            test_swarm.send(caller, relayed_peer, sent);
            sent += 1;
        }
        cx.waker().wake_by_ref();
        ways.push(test_swarm.node(caller).wire.is_relayed(id));
        (ways.contains(&true) && ways.ends_with(&[false; 3])).then_some(sent)
    };
    for stamp in 0..test_swarm.until(stream).await {
        assert_eq!(test_swarm.receive(relayed_peer).await, stamp);
    }
}

#[tokio::test]
async fn a_crowd_reaches_one_guest_at_the_first_attempt() {
    let mut test_swarm = TestSwarm::with_relay().await;
    let relayed_peer = test_swarm.add_relayed_peer().await;
    let mut crowd = Vec::new();
    for _ in 0..30 {
        crowd.push(test_swarm.add().await);
    }
    crowd.iter().for_each(|&caller| test_swarm.send(caller, relayed_peer, 7));
    for _ in crowd {
        assert_eq!(test_swarm.receive(relayed_peer).await, 7);
    }
}
