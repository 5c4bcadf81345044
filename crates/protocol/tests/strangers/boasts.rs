//! What a client makes of an advert that its peer does not live up to.

use std::sync::Arc;
use std::time::Duration;

use relay_model::Sampling;
use relay_protocol::*;

use crate::bench::*;

const LIAR: NodeId = node(2);

#[test]
fn a_peer_that_advertises_room_and_refuses_it_is_soon_not_asked() {
    let mut bench = Bench::new();
    let rosy = Arc::new(Advert {
        contact: contact(LIAR),
        cost: Cost::default(),
        ..Advert::clone(bench.peer.advert())
    });
    bench.say(LIAR, Message::Ping { stamp: 0, advert: Some(rosy.clone()) });
    let (mut client, mut asked) = (bench.client(), 0);
    for nth in 0..20 {
        let now = Time::ZERO + Duration::from_millis(nth);
        let session = client.ask(now, Request::new(vec![1], 1, Sampling::new(1, 0.0)));
        while let Some(output) = client.poll_output() {
            let (from, answers) = match output {
                Output::Send { to: LIAR, message: Message::Order(order), .. } => {
                    asked += 1;
                    (
                        LIAR,
                        vec![(
                            node(1),
                            Message::Refused { key: order.key, reason: Refusal::Full, advert: rosy.clone() },
                        )],
                    )
                }
                Output::Send { to: PEER, message, .. } => (PEER, bench.say(node(1), message)),
                _ => continue,
            };
            for (_, message) in answers {
                client.handle(now, Input::Message { from, source: SourceIp(0), message });
            }
        }
        client.cancel(now, session);
    }
    assert_eq!(asked, 1);
}

#[test]
fn a_status_beyond_the_end_of_the_session_grants_nothing() {
    let is_routed = |change: fn(&mut Status)| {
        let mut bench = Bench::new();
        let mut client = bench.client();
        client.ask(Time::ZERO, Request::new(vec![1; 8], 100, Sampling::new(1, 0.0)));
        while let Some(output) = client.poll_output() {
            let answers = match output {
                Output::Event((_, SessionEvent::Route(_))) => return true,
                Output::Send { message: Message::Inputs { .. }, .. } => continue,
                Output::Send { message, .. } => bench.say(node(1), message),
                _ => continue,
            };
            for (_, mut message) in answers {
                if let Message::Status(status) = &mut message {
                    change(status);
                }
                client.handle(Time::ZERO, Input::Message { from: PEER, source: SourceIp(0), message });
            }
        }
        false
    };
    assert!(is_routed(|_| {}));
    assert!(!is_routed(|status| status.received = u32::MAX));
    assert!(!is_routed(|status| status.computed = u32::MAX));
}

#[test]
fn each_holder_that_a_stalled_client_hears_of_costs_it_one_call() {
    let (mut bench, mut now) = (Bench::new(), Time::ZERO);
    let mut client = bench.client();
    client.ask(now, Request::new(vec![1], 100, Sampling::new(1, 0.0)));
    // The only peer serves one token, and falls silent.
    while let Some(output) = client.poll_output() {
        match output {
            Output::Event((_, SessionEvent::Token { .. })) => break,
            Output::Work(Work::Sample { session, position, .. }) => {
                client.handle(now, Input::Computed(Computed::Sampled { session, position, token: 1 }))
            }
            Output::Send { message, .. } => {
                for (_, message) in bench.say(node(1), message) {
                    client.handle(now, Input::Message { from: PEER, source: SourceIp(0), message });
                }
            }
            _ => {}
        }
    }
    while now < Time::ZERO + Duration::from_secs(4) {
        now = client.poll_timeout().unwrap();
        client.handle(now, Input::Timeout);
    }

    let mut calls = 0;
    for id in (10..50).map(node) {
        let advert = Bench::of(id).peer.advert().clone();
        let news = GossipEntry { advert, age_s: 0, down_for_ms: None };
        client.handle(
            now,
            Input::Message { from: LIAR, source: SourceIp(0), message: Message::Gossip(vec![news]) },
        );
        let outputs = std::iter::from_fn(|| client.poll_output());
        calls += outputs.filter(|output| matches!(output, Output::Send { to, message: Message::Seek { .. }, .. } if *to != PEER)).count();
    }
    assert_eq!(calls, 40);
}
