//! What a node does about dials and connections that a cut has left behind.

use super::*;
use crate::settings::{DIAL_TIMEOUT, IDLE_UNUSED, LATE_IN_A_DIAL};

#[tokio::test]
async fn a_message_that_joins_a_dial_too_late_gets_a_dial_of_its_own() {
    let mut test_swarm = TestSwarm::with_a_client().await;
    let mute = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (to, message) = (test_swarm.id(0), Message::Ping { stamp: 1, advert: None });
    let address = Some(JoinAddress::new(to, mute.local_addr().unwrap()).0.address);
    test_swarm.node(1).machine.outputs.push_back(Output::Send { to, address, message });
    test_swarm.run_for(Duration::ZERO).await;
    test_swarm.run_for(LATE_IN_A_DIAL).await;

    test_swarm.send(1, 0, 2);
    assert!(matches!(test_swarm.input(1).await, Input::Lost(lost) if lost == to));
    assert_eq!(test_swarm.receive(0).await, 2);
}

#[tokio::test]
async fn an_answer_goes_over_the_new_connection_and_not_the_one_that_its_caller_has_given_up() {
    let mut test_swarm =
        TestSwarm { identity: Some(Identity::random()), ..TestSwarm::of(1, Duration::ZERO).await };
    test_swarm.add_as(Reachability::Client { has_port: false }).await;
    test_swarm.send(1, 0, 1);
    assert_eq!(test_swarm.receive(0).await, 1);
    // Its connection stays open and unread, which is how one looks whose other end timed out during a cut.
    let _silent = test_swarm.nodes[1].take();
    test_swarm.run_for(DIAL_TIMEOUT).await;

    let again = test_swarm.add_as(Reachability::Client { has_port: false }).await;
    test_swarm.send(again, 0, 2);
    assert!(matches!(test_swarm.input(0).await, Input::Lost(lost) if lost == test_swarm.id(again)));
    assert_eq!(test_swarm.receive(0).await, 2);
    test_swarm.send(0, again, 3);
    assert_eq!(test_swarm.receive(again).await, 3);
}

#[tokio::test]
async fn while_files_are_short_an_idle_connection_is_soon_closed_and_nobody_is_lost() {
    let mut test_swarm = TestSwarm::with_a_client().await;
    test_swarm.send(1, 0, 1);
    test_swarm.receive(0).await;
    let now = Instant::now();
    [now, now + IDLE_UNUSED].into_iter().for_each(|at| test_swarm.node(1).wire.sweep(at, true));
    test_swarm
        .until(|test_swarm, _| (test_swarm.node(1).swarm.connected_peers().count() == 0).then_some(()))
        .await;
    test_swarm.until(|test_swarm, _| test_swarm.node(0).wire.is_closed().then_some(())).await;
    assert!((0..2).all(|node| test_swarm.node(node).machine.inputs.is_empty()));
}
