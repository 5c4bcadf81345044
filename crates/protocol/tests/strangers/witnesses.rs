//! What a witness does on its peer, and what a client sends its witnesses.

use std::time::Duration;

use relay_model::Reference;
use relay_protocol::*;

use crate::bench::*;
use crate::drafts::rows;
use crate::swarm::*;

const SLACK_MS: u16 = 90;

/// A witness that has computed the first token.
fn witness() -> (Bench, ReplicaSpec) {
    let mut bench = Bench::new();
    let spec = bench.spec(1000, REPAIR);
    let receipts = Some(Receipting { from: 0, slack_ms: Some(SLACK_MS) });
    let spec = ReplicaSpec { demand: Demand { length: 1, ..spec.demand }, receipts, ..spec };
    let spec = bench.start(CLIENT, spec, 1).unwrap();
    bench.wait(1.0);
    (bench, spec)
}

/// The end of each message of receipts.
fn receipts(sent: &Sent) -> Vec<u32> {
    let end = |(_, message): &(NodeId, Message)| match message {
        Message::Receipts { start, hashes, .. } => Some(start + hashes.len() as u32),
        _ => None,
    };
    sent.iter().filter_map(end).collect()
}

#[test]
fn a_witness_computes_the_steps_that_come_close_together_as_one_and_within_its_slack() {
    let (mut bench, spec) = witness();
    let early =
        [2, 3].map(|end| bench.say(CLIENT, inputs(spec.id, rows(&[1; 3][..end], end - 1, 0)))).concat();
    assert_eq!(receipts(&early), [0; 0]);
    assert_eq!(receipts(&bench.wait(f32::from(SLACK_MS) / 1e3)), [3]);
}

#[test]
fn a_witness_does_not_put_off_a_step_that_its_client_asks_after() {
    let (mut bench, spec) = witness();
    bench.say(CLIENT, inputs(spec.id, rows(&[1; 2], 1, 0)));
    let poll = ReplicaSpec { serial: 2, demand: Demand { length: 2, ..spec.demand }, ..spec };
    assert_eq!(receipts(&bench.say(CLIENT, message(&poll))).last(), Some(&2));
}

/// Runs a verified session of 60 tokens on three holders of each half, with only the messages that `arrive`. Three of four drafts are right.
fn answer(is_drafted: bool, mut arrives: impl FnMut(&Envelope) -> bool) {
    let spans = [Span::new(0, 4), Span::new(4, 8)].repeat(3);
    let peers = Vec::from_iter((10..).zip(spans).map(|(number, span)| Bench::holding(node(number), span)));
    let mut swarm = Swarm::new(peers);
    swarm.latency = Duration::from_millis(20);
    swarm.gossip(Vec::from_iter(swarm.peers.iter().map(|bench| bench.peer.advert().clone())));
    let request = Request { is_drafted, verified: true, ..request(10, 60) };
    let right = Reference::new(MODEL.clone()).unwrap().run(&request.prompt, &request.sampling, 60);
    let truth = [&request.prompt[..], &right.tokens].concat();
    swarm.client.ask(swarm.now, request);
    loop {
        while let Some(order) = swarm.client.poll_draft_order() {
            let position = order.from as usize + order.tokens.len();
            let token = truth[position] ^ u32::from(position.is_multiple_of(4));
            swarm.client.on_draft(swarm.now, order.session, Some(Draft { token, confidence: 0.9 }));
        }
        match swarm.next() {
            Seen::Message(envelope) if arrives(&envelope) => swarm.deliver(envelope),
            Seen::Event(SessionEvent::Token { index, id, .. }) => {
                assert_eq!(id, right.tokens[index as usize])
            }
            Seen::Event(SessionEvent::Done(_)) => return,
            Seen::Event(SessionEvent::Failed(error)) => panic!("{error}"),
            _ => {}
        }
    }
}

#[test]
fn witnesses_get_no_drafts_and_the_tokens_of_a_trip_in_one_message() {
    let (mut witnesses, mut messages) = (Vec::new(), 0);
    answer(true, |Envelope { from, message, .. }| {
        match message {
            Message::Spec(spec) if spec.receipts.is_some_and(|it| it.slack_ms.is_some()) => {
                witnesses.push(spec.id)
            }
            Message::Inputs { to, rows, .. } if witnesses.contains(to) => {
                assert_eq!(rows.drafts, 0);
                messages += u32::from(*from == CLIENT);
            }
            _ => {}
        }
        true
    });
    assert!((10..30).contains(&messages), "{messages} messages for 60 tokens");
}

#[test]
fn receipts_that_are_lost_are_asked_for_again() {
    for is_drafted in [false, true] {
        let mut count = 0_u32;
        answer(is_drafted, |envelope| {
            let is_receipt = matches!(envelope.message, Message::Receipts { .. });
            count += u32::from(is_receipt);
            !(is_receipt && count.is_multiple_of(7))
        });
        assert!(count > 50);
    }
}

#[test]
fn a_client_carries_the_rows_between_witnesses_that_reach_only_itself() {
    for is_drafted in [false, true] {
        answer(is_drafted, |envelope| [envelope.from, envelope.to].contains(&CLIENT));
    }
}
