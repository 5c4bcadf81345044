//! What a client makes of a peer that is reached through a host.

use relay_model::Sampling;
use relay_protocol::*;

use crate::bench::{BLOCKS, Bench, PEER, contact, node, node_config};

const CLIENTS: u16 = 40;

#[test]
fn a_guest_is_passed_over_only_while_its_rows_take_the_long_way() {
    assert_eq!(choosing_the_guest(100), 0);
    assert!(choosing_the_guest(0) > usize::from(CLIENTS) / 4);
}

/// How many clients take a guest over a peer that is otherwise the same.
fn choosing_the_guest(relayed_percent: u8) -> usize {
    let (mut direct, mut guest) = (Bench::new(), Bench::of(node(1)));
    guest.peer.set_address(
        guest.now,
        Address("through a host".into()),
        Some(Circuit { round_trip_ms: 60, relayed_percent }),
    );
    direct.say(node(1), Message::Ping { stamp: 0, advert: Some(guest.peer.advert().clone()) });

    let first_choice = |id| {
        let mut config = node_config(id, vec![contact(PEER)]);
        config.model.blocks = BLOCKS.end;
        let mut client = Client::new(config);
        client.ask(Time::ZERO, Request::new(vec![1; 8], 100, Sampling::new(1, 0.0)));
        loop {
            match client.poll_output().expect("the client chooses at once") {
                Output::Send { to, message: Message::Spec(_), .. } => return to,
                Output::Send { to, message, .. } => {
                    let bench = if to == PEER { &mut direct } else { &mut guest };
                    for (_, message) in bench.say(id, message).into_iter().filter(|sent| sent.0 == id) {
                        client.handle(Time::ZERO, Input::Message { from: to, source: SourceIp(0), message });
                    }
                }
                _ => {}
            }
        }
    };
    (2..2 + CLIENTS).map(node).map(first_choice).filter(|&chosen| chosen != PEER).count()
}
