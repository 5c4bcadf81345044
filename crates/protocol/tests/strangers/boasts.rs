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
    assert_eq!(asked.len(), 1, "{asked:?}");
}

#[test]
fn a_stalled_client_finds_the_one_live_holder_among_forty_that_it_hears_of() {
    for live in [10, 30, 49].map(node) {
        let mut swarm = Swarm::new(vec![Bench::new(), Bench::of(live)]);
        swarm.ask(1, 100);
        swarm.run_for_tokens(1);
        let silent_since = swarm.now;
        while swarm.now - silent_since < Duration::from_secs(4) {
            swarm.next();
        }
        (10..50).for_each(|holder| swarm.gossip([Bench::of(node(holder)).peer.advert().clone()]));
        let heard = swarm.now;
        loop {
            assert!(swarm.now - heard < Duration::from_secs(10), "{live:?} was not found in time");
            match swarm.next() {
                Seen::Message(envelope) if envelope.from == live || envelope.to == live => {
                    swarm.deliver(envelope)
                }
                Seen::Event(SessionEvent::Resumed) => break,
                _ => {}
            }
        }
    }
}

#[test]
fn a_stalled_client_comes_round_to_each_of_thirty_suspects() {
    for back in [10, 25, 39].map(node) {
        let mut swarm = Swarm::new(vec![Bench::new(), Bench::of(back)]);
        swarm.ask(1, 100);
        swarm.run_for_tokens(1);
        swarm.gossip((10..40).map(|holder| Bench::of(node(holder)).peer.advert().clone()));
        let returns = swarm.now + Duration::from_secs(30);
        loop {
            assert!(swarm.now < returns + Duration::from_secs(10), "{back:?} was not found in time");
            match swarm.next() {
                Seen::Message(it) if swarm.now >= returns && (it.from == back || it.to == back) => {
                    swarm.deliver(it)
                }
                Seen::Event(SessionEvent::Resumed) => break,
                _ => {}
            }
        }
    }
}

/// A peer that looks the best stops sending rows, from the start or after some tokens, and has its statuses changed or
/// dropped by `lie`. Its blocks have a slower holder too, so no token may take longer than the 10 s that are promised.
fn is_left(lie: impl FnMut(Status) -> Option<Message>) {
    is_left_among(1, lie)
}

/// The same, with so many honest `holders` of each block.
fn is_left_among(holders: u16, mut lie: impl FnMut(Status) -> Option<Message>) {
    let (front, back) = (Span::new(0, 2), Span::new(2, 4));
    let places = [(BLOCKS, BLOCKS), (front, back), (back, front)];
    for ((span, rest), honest_for) in places.into_iter().flat_map(|place| [(place, 0), (place, 20)]) {
        let others = Vec::from_iter(
            (2..)
                .zip([span, rest].repeat(holders.into()))
                .map(|(number, span)| Bench::costing(node(number), span, 10.0)),
        );
        let mut liar = Bench::holding(PEER, span);
        for other in &others {
            liar.say(other.id(), Message::Ping { stamp: 0, advert: Some(other.peer.advert().clone()) });
        }
        let mut swarm = Swarm::new([liar].into_iter().chain(others).collect());
        swarm.latency = Duration::from_millis(10);
        swarm.ask(8, 100);
        let (mut delivered, mut last_token) = (0, swarm.now);
        while delivered < 100 {
            match swarm.next() {
                Seen::Message(envelope) if envelope.from != PEER || delivered < honest_for => {
                    swarm.deliver(envelope)
                }
                Seen::Message(Envelope { message: Message::Status(status), from, to }) => {
                    lie(*status)
                        .into_iter()
                        .for_each(|message| swarm.deliver(Envelope { from, to, message }));
                }
                Seen::Message(Envelope {
                    message: Message::Inputs { rows, .. } | Message::Outputs { rows, .. },
                    ..
                }) if rows.count() > 0 => {}
                Seen::Message(envelope) => swarm.deliver(envelope),
                Seen::Event(SessionEvent::Token { .. }) => {
                    (delivered, last_token) = (delivered + 1, swarm.now)
                }
                Seen::Event(SessionEvent::Failed(error)) => panic!("{error}"),
                _ => {}
            }
            let waited = swarm.now - last_token;
            assert!(waited < Duration::from_secs(10), "a liar in blocks {span} holds up token {delivered}");
        }
    }
}

fn says(status: Status) -> Option<Message> {
    Some(Message::Status(Box::new(status)))
}

fn refuses(status: &Status, reason: Refusal) -> Option<Message> {
    Some(Message::Refused { id: status.id, reason, load: status.load })
}

#[test]
fn a_peer_that_keeps_forgetting_its_replicas_is_left() {
    is_left(|status| refuses(&status, Refusal::Unknown));
    is_left(|status| if status.serial == 1 { says(status) } else { refuses(&status, Refusal::Unknown) });
}

#[test]
fn a_peer_that_says_it_has_computed_and_sends_no_rows_is_left() {
    is_left(says);
}

#[test]
fn a_peer_that_says_it_never_gets_its_inputs_is_left() {
    is_left(|status| says(Status { received: 0, computed: 0, copied: 0, ..status }));
}

#[test]
fn a_peer_that_says_it_cannot_hear_its_source_is_left() {
    is_left(|status| {
        says(Status { received: 0, computed: 0, copied: 0, source_silent_ms: 60_000, ..status })
    });
}

#[test]
fn a_peer_that_says_it_never_gets_round_to_computing_is_left() {
    is_left(|status| says(Status { computed: 0, copied: 0, ..status }));
}

#[test]
fn a_peer_that_keeps_changing_its_excuse_is_left() {
    is_left(|status| {
        let reached = if status.serial % 2 == 0 { 0 } else { status.received };
        says(Status { received: reached, computed: reached, ..status })
    });
}

#[test]
fn a_peer_whose_statuses_answer_no_spec_is_left() {
    is_left(|status| says(Status { serial: 0, received: 0, computed: 0, ..status }));
}

#[test]
fn a_peer_that_answers_pings_and_no_specs_is_left() {
    is_left(|_| None);
    is_left(|status| Some(Message::Load(status.load)));
}

#[test]
fn short_messages_that_pass_for_long_ones_do_not_keep_a_dead_peer_from_being_suspected() {
    let mut swarm = Swarm::new(vec![Bench::new(), Bench::of(node(2))]);
    swarm.ask(8, 100);
    swarm.run_for_tokens(20);
    swarm.gossip([swarm.peers[1].peer.advert().clone()]);
    let died = swarm.now;
    let rows = Rows {
        start: 0,
        prefixes: vec![RunningHash::ZERO; 1000].into(),
        values: Floats::new(),
        hash: RunningHash::ZERO,
        drafts: 0,
    };
    let bait = inputs(ReplicaId { session: SessionId(0), epoch: 0, nonce: 0 }, rows);
    loop {
        match swarm.next() {
            Seen::Message(envelope) if ![envelope.from, envelope.to].contains(&PEER) => {
                swarm.deliver(envelope)
            }
            Seen::Event(SessionEvent::Token { .. }) => return,
            _ => swarm.deliver(Envelope { from: node(9), to: CLIENT, message: bait.clone() }),
        }
        assert!(swarm.now - died < Duration::from_secs(10));
    }
}

#[test]
fn a_peer_that_reports_a_mismatch_which_is_not_there_is_left() {
    // A dispute is decided by a chain without either party, so the accused must not be the only holder of its blocks.
    is_left_among(2, |status| says(Status { has_mismatch: true, ..status }));
}

#[test]
fn a_peer_that_is_always_backlogged_is_left() {
    is_left(|status| refuses(&status, Refusal::Backlogged));
    is_left(|status| says(Status { computed: 0, queue_ms: u32::MAX, ..status }));
}

#[test]
fn a_peer_that_says_its_rows_take_very_long_is_left() {
    for cost in [Cost { step_ms: 0.0, position_ms: 0.0, context_ms: 9e8 }, Cost::default()] {
        is_left(|status| says(Status { computed: 0, load: Load { cost, ..status.load }, ..status }));
    }
}

#[test]
fn a_mismatch_that_is_reported_while_a_token_is_being_picked_does_not_end_the_client() {
    let mut swarm = Swarm::new(vec![Bench::new()]);
    swarm.ask(8, 20);
    let (mut last_status, mut has_lied) = (None, false);
    loop {
        match swarm.next() {
            Seen::Message(envelope) => {
                if let Message::Status(status) = &envelope.message {
                    last_status = Some(Status::clone(status));
                }
                let is_time = matches!(&envelope.message, Message::Outputs { rows, .. } if rows.end() == 12);
                swarm.deliver(envelope);
                if is_time && !std::mem::replace(&mut has_lied, true) {
                    let lie = Status { has_mismatch: true, ..last_status.take().unwrap() };
                    swarm.deliver(Envelope { from: PEER, to: CLIENT, message: says(lie).unwrap() });
                }
            }
            Seen::Event(SessionEvent::Done(_)) => return assert!(has_lied),
            _ => {}
        }
    }
}

#[test]
fn a_false_figure_does_not_become_the_session_s_pace() {
    let mut swarm = Swarm::new(vec![Bench::new(), Bench::costing(LIAR, BLOCKS, 10.0)]);
    swarm.latency = Duration::from_millis(10);
    swarm.ask(600, 50);
    let mut last_token = None;
    loop {
        match swarm.next() {
            // The first peer gives one token, and is then gone.
            Seen::Message(envelope) if last_token.is_some() && envelope.from == PEER => {}
            Seen::Message(mut envelope) => {
                match &mut envelope.message {
                    Message::Status(status) if envelope.from == PEER => status.load.cost.context_ms = 9e8,
                    Message::Spec(spec) if last_token.is_some() => assert!(spec.demand.pace_ms < 10_000.0),
                    _ => {}
                }
                swarm.deliver(envelope);
            }
            Seen::Event(SessionEvent::Token { .. }) => {
                last_token = Some(swarm.now);
                let message = Message::Gossip(vec![GossipEntry::new(swarm.peers[1].peer.advert().clone())]);
                swarm.deliver(Envelope { from: PEER, to: CLIENT, message });
            }
            Seen::Event(SessionEvent::Done(_)) => return,
            _ => {}
        }
        assert!(last_token.is_none_or(|at| swarm.now - at < Duration::from_secs(10)));
    }
}

#[test]
fn a_spec_that_is_not_valid_is_refused_and_not_ignored() {
    let mut bench = Bench::new();
    let mut spec = bench.spec(100, NEWCOMER);
    spec.demand.pace_ms = f32::INFINITY;
    let answers = bench.say(LIAR, message(&spec));
    assert!(matches!(answers[..], [(LIAR, Message::Refused { reason: Refusal::NotHeld, .. })]));
}
