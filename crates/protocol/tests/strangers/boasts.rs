//! What a client makes of an advert or a status that its peer does not live up to.

use std::sync::Arc;
use std::time::Duration;

use relay_protocol::*;

use crate::bench::*;
use crate::swarm::*;

const LIAR: NodeId = node(2);

#[test]
fn a_peer_that_advertises_room_and_refuses_it_is_soon_not_asked() {
    let mut swarm = Swarm::new(vec![Bench::new()]);
    let load = Load::idle(Cost::default(), CACHE);
    let rosy = Advert { contact: contact(LIAR), load, ..Advert::clone(swarm.peers[0].peer.advert()) };
    swarm.peers[0].say(LIAR, Message::Ping { stamp: 0, advert: Some(Arc::new(rosy)) });
    let mut asked = 0;
    for _ in 0..20 {
        swarm.now += Duration::from_millis(1);
        swarm.client.ask(swarm.now, Request { cache_scope: swarm.now.as_nanos(), ..request(1, 1) });
        loop {
            match swarm.next() {
                Seen::Message(Envelope { to: LIAR, message: Message::Spec(spec), .. }) => {
                    asked += 1;
                    let message = Message::Refused { id: spec.id, reason: Refusal::Full(BLOCKS), load };
                    swarm.deliver(Envelope { from: LIAR, to: CLIENT, message });
                }
                Seen::Message(envelope) => swarm.deliver(envelope),
                Seen::Event(SessionEvent::Done(_)) => break,
                _ => {}
            }
        }
    }
    assert_eq!(asked, 1);
}

#[test]
fn a_status_beyond_the_end_of_the_session_grants_nothing() {
    let is_routed = |change: fn(&mut Status)| {
        let mut swarm = Swarm::new(vec![Bench::new()]);
        swarm.ask(8, 100);
        loop {
            match swarm.next() {
                Seen::Message(mut envelope) => {
                    if let Message::Status(status) = &mut envelope.message {
                        change(status);
                    }
                    swarm.deliver(envelope);
                }
                Seen::Event(SessionEvent::Route(_)) => return true,
                Seen::Event(SessionEvent::Failed(_)) => return false,
                _ => {}
            }
        }
    };
    assert!(is_routed(|_| {}));
    assert!(!is_routed(|status| status.received = u32::MAX));
    assert!(!is_routed(|status| status.computed = u32::MAX));
}

#[test]
fn each_holder_that_a_stalled_client_hears_of_costs_it_at_most_one_question() {
    let mut swarm = Swarm::new(vec![Bench::new()]);
    swarm.ask(1, 100);
    // The only peer serves one token, and falls silent.
    swarm.run_for_tokens(1);
    let silent_since = swarm.now;
    while swarm.now - silent_since < Duration::from_secs(4) {
        swarm.next();
    }

    let mut asked = Vec::new();
    (10..50).for_each(|holder| swarm.gossip([Bench::of(node(holder)).peer.advert().clone()]));
    loop {
        match swarm.next() {
            Seen::Message(envelope) if envelope.is_question() && envelope.to != PEER => {
                asked.push(envelope.to)
            }
            Seen::Nothing => break,
            _ => {}
        }
    }
    asked.sort();
    assert!(!asked.is_empty() && asked.windows(2).all(|pair| pair[0] != pair[1]), "{asked:?}");
}
