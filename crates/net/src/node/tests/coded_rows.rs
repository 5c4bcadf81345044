//! To whom a node sends coded rows.

use super::strangers::hello;
use super::*;
use crate::transport::stranger::{Stranger, rows_of, say};
use crate::wire::{Frame, PROTOCOL};

/// The length of the frame in which a node with an uplink of so many `mbit` sends a stranger a row of 16 kB.
async fn frame_bytes(mbit: f32, reads_coded: bool) -> usize {
    let (mut test_swarm, identity) = (TestSwarm::of(1, Duration::ZERO).await, Identity::random());
    test_swarm.node(0).wire.set_uplink(mbit);
    let contact = test_swarm.adverts[0].contact.clone();
    let greet = async {
        let mut stranger = Stranger::dial(&identity, &contact).await;
        let mut stream = stranger.open(PROTOCOL).await;
        say(&mut stream, Frame::Hello(Box::new(Hello { reads_coded, ..hello(None) }))).await.unwrap();
        say(&mut stream, Frame::Message(Message::Ping { stamp: 1, advert: None })).await.unwrap();
        (stranger, stream)
    };
    let (_stranger, mut stream) = test_swarm.during(greet).await;
    test_swarm.receive(0).await;
    let output = Output::Send { to: identity.id(), address: None, message: rows_of(0, 8192) };
    test_swarm.node(0).machine.outputs.push_back(output);
    let first_large = async {
        loop {
            let mut length = [0; 4];
            stream.read_exact(&mut length).await.unwrap();
            let mut body = vec![0; u32::from_le_bytes(length) as usize];
            stream.read_exact(&mut body).await.unwrap();
            if body.len() > 8192 {
                return body.len();
            }
        }
    };
    test_swarm.during(first_large).await
}

#[tokio::test]
async fn rows_are_coded_only_on_a_slow_uplink_and_only_for_a_node_that_reads_them() {
    for (mbit, reads_coded, is_coded) in [(20.0, true, true), (20.0, false, false), (1000.0, true, false)] {
        assert_eq!(frame_bytes(mbit, reads_coded).await < 14_000, is_coded, "{mbit} Mbit/s, {reads_coded}");
    }
}

#[tokio::test]
async fn another_node_is_handed_the_very_rows_that_were_coded() {
    let mut test_swarm = TestSwarm::of(2, Duration::ZERO).await;
    test_swarm.node(0).wire.set_uplink(20.0);
    test_swarm.send(1, 0, 1);
    test_swarm.receive(0).await;
    let output = Output::Send { to: test_swarm.id(1), address: None, message: rows_of(0, 8192) };
    test_swarm.node(0).machine.outputs.push_back(output);
    let Input::Message { message, .. } = test_swarm.input(1).await else { panic!() };
    assert_eq!(message, rows_of(0, 8192));
}
