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

/// Runs a session whose first peer looks the best, but from token `honest_for` on has its messages changed or dropped by
/// `lie`. The other peer is slower but honest, so no token may take longer than the 10 s that are promised.
fn outlasts(honest_for: u32, mut lie: impl FnMut(Message) -> Option<Message>) {
    let mut swarm = Swarm::new(vec![Bench::new(), Bench::costing(node(2), BLOCKS, 10.0)]);
    swarm.latency = Duration::from_millis(10);
    let other = Advert::clone(swarm.peers[1].peer.advert());
    swarm.peers[0].say(node(2), Message::Ping { stamp: 0, advert: Some(Arc::new(other)) });
    swarm.ask(8, 100);
    let (mut delivered, mut last_token) = (0, swarm.now);
    while delivered < 100 {
        match swarm.next() {
            Seen::Message(envelope) if envelope.from != PEER => swarm.deliver(envelope),
            Seen::Message(Envelope { from, to, message }) => {
                if let Some(message) = if delivered < honest_for { Some(message) } else { lie(message) } {
                    swarm.deliver(Envelope { from, to, message });
                }
            }
            Seen::Event(SessionEvent::Token { .. }) => (delivered, last_token) = (delivered + 1, swarm.now),
            Seen::Event(SessionEvent::Failed(error)) => panic!("{error}"),
            _ => {}
        }
        assert!(swarm.now - last_token < Duration::from_secs(10), "token {delivered} does not come");
    }
}

#[test]
fn a_peer_that_keeps_forgetting_its_replicas_is_left() {
    for (honest_for, grants) in [(0, false), (0, true), (20, false), (20, true)] {
        outlasts(honest_for, |message| match message {
            Message::Status(status) if !grants || status.serial > 1 => {
                Some(Message::Refused { id: status.id, reason: Refusal::Unknown, load: status.load })
            }
            Message::Outputs { .. } => None,
            other => Some(other),
        });
    }
}

#[test]
fn a_peer_that_says_it_has_computed_and_sends_no_output_is_left() {
    for honest_for in [0, 20] {
        outlasts(honest_for, |message| (!matches!(message, Message::Outputs { .. })).then_some(message));
    }
}

#[test]
fn a_peer_that_says_it_never_gets_its_inputs_is_left() {
    for honest_for in [0, 20] {
        outlasts(honest_for, |message| match message {
            Message::Status(status) => Some(Message::Status(Box::new(Status { received: 0, computed: 0, copied: 0, ..*status }))),
            Message::Outputs { .. } => None,
            other => Some(other),
        });
    }
}

#[test]
fn a_peer_that_says_it_never_gets_round_to_computing_is_left() {
    for honest_for in [0, 20] {
        outlasts(honest_for, |message| match message {
            Message::Status(status) => Some(Message::Status(Box::new(Status { computed: 0, copied: 0, ..*status }))),
            Message::Outputs { .. } => None,
            other => Some(other),
        });
    }
}

#[test]
fn a_peer_that_answers_pings_and_no_specs_is_left() {
    for honest_for in [0, 20] {
        outlasts(honest_for, |message| (message.kind() == Kind::Discovery).then_some(message));
    }
}

#[test]
fn a_peer_that_answers_each_spec_with_its_load_alone_is_left() {
    for honest_for in [0, 20] {
        outlasts(honest_for, |message| match message {
            Message::Status(status) => Some(Message::Load(status.load)),
            Message::Outputs { .. } => None,
            other => Some(other),
        });
    }
}

#[test]
fn short_messages_that_pass_for_long_ones_do_not_keep_a_dead_peer_from_being_suspected() {
    let mut swarm = Swarm::new(vec![Bench::new(), Bench::of(node(2))]);
    swarm.ask(8, 100);
    swarm.run_for_tokens(20);
    swarm.gossip([swarm.peers[1].peer.advert().clone()]);
    let died = swarm.now;
    let rows = Rows { start: 0, prefixes: vec![0; 1000].into(), values: Floats::new(), hash: 0 };
    let bait = inputs(ReplicaId { session: SessionId(0), epoch: 0, nonce: 0 }, rows);
    loop {
        match swarm.next() {
            Seen::Message(envelope) if ![envelope.from, envelope.to].contains(&PEER) => swarm.deliver(envelope),
            Seen::Event(SessionEvent::Token { .. }) => return,
            _ => swarm.deliver(Envelope { from: node(9), to: CLIENT, message: bait.clone() }),
        }
        assert!(swarm.now - died < Duration::from_secs(10));
    }
}
