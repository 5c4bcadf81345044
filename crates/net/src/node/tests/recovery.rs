//! What a node does about dials and connections that a cut has left behind.

use super::*;
use crate::settings::{DIAL_TIMEOUT, IDLE_UNUSED, LATE_IN_A_DIAL};

#[tokio::test]
async fn a_message_that_joins_a_dial_too_late_gets_a_dial_of_its_own() {
    let mut theatre = Theatre::with_a_client().await;
    let mute = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (to, message) = (theatre.id(0), Message::Ping { stamp: 1, advert: None });
    let address = Some(JoinAddress::new(to, mute.local_addr().unwrap()).0.address);
    theatre.node(1).machine.outputs.push_back(Output::Send { to, address, message });
    theatre.run_for(Duration::ZERO).await;
    theatre.run_for(LATE_IN_A_DIAL).await;

    theatre.send(1, 0, 2);
    assert!(matches!(theatre.input(1).await, Input::Lost(lost) if lost == to));
    assert_eq!(theatre.receive(0).await, 2);
}

#[tokio::test]
async fn an_answer_goes_over_the_new_connection_and_not_the_one_that_its_caller_has_given_up() {
    let mut theatre = Theatre { identity: Some(Identity::random()), ..Theatre::of(1, Duration::ZERO).await };
    theatre.add_as(Standing::Client { has_port: false }).await;
    theatre.send(1, 0, 1);
    assert_eq!(theatre.receive(0).await, 1);
    // Its connection stays open and unread, which is how one looks whose other end timed out during a cut.
    let _silent = theatre.nodes[1].take();
    theatre.run_for(DIAL_TIMEOUT).await;

    let again = theatre.add_as(Standing::Client { has_port: false }).await;
    theatre.send(again, 0, 2);
    assert!(matches!(theatre.input(0).await, Input::Lost(lost) if lost == theatre.id(again)));
    assert_eq!(theatre.receive(0).await, 2);
    theatre.send(0, again, 3);
    assert_eq!(theatre.receive(again).await, 3);
}

#[tokio::test]
async fn while_files_are_short_an_idle_connection_is_soon_closed_and_nobody_is_lost() {
    let mut theatre = Theatre::with_a_client().await;
    theatre.send(1, 0, 1);
    theatre.receive(0).await;
    let now = Instant::now();
    [now, now + IDLE_UNUSED].into_iter().for_each(|at| theatre.node(1).wire.sweep(at, true));
    theatre.until(|theatre, _| (theatre.node(1).swarm.connected_peers().count() == 0).then_some(())).await;
    theatre.until(|theatre, _| theatre.node(0).wire.is_closed().then_some(())).await;
    assert!((0..2).all(|node| theatre.node(node).machine.inputs.is_empty()));
}
