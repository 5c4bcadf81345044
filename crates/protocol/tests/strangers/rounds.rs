//! A long verified answer is confirmed a few tokens at a time, and its user sees nothing of that but a short delay.

use std::time::Duration;

use relay_model::Reference;
use relay_protocol::*;

use crate::bench::*;
use crate::drafts::rows;
use crate::swarm::*;

const PROMPT: usize = 10;
const TOKENS: u32 = 400;

/// What a session has come to.
#[derive(Default)]
struct Answer {
    /// When the row for each token first reached the client, and when the token reached the user.
    rows: Vec<Time>,
    tokens: Vec<Time>,
    /// For each message of receipts, and each of rows for a witness, how many tokens the user had had.
    receipts: Vec<usize>,
    witnesses_inputs: Vec<usize>,
}

impl Answer {
    fn delay(&self, index: usize) -> Duration {
        self.tokens[index] - self.rows[index]
    }
}

/// Runs a verified session on three holders of each half. Messages take `latency_ms`, and only those `arrive` that are let.
fn answer(latency_ms: u64, request: Request, mut arrives: impl FnMut(&Answer, &Envelope) -> bool) -> Answer {
    let spans = [Span::new(0, 4), Span::new(4, 8)].repeat(3);
    let peers = Vec::from_iter((10..).zip(spans).map(|(number, span)| Bench::holding(node(number), span)));
    let mut swarm = Swarm::new(peers);
    (swarm.latency, swarm.patience) = (Duration::from_millis(latency_ms), Duration::from_secs(600));
    swarm.gossip(Vec::from_iter(swarm.peers.iter().map(|bench| bench.peer.advert().clone())));
    let right = Reference::new(MODEL.clone()).unwrap().run(&request.prompt, &request.sampling, TOKENS);
    swarm.client.ask(swarm.now, Request { verified: true, ..request });
    let (mut answer, mut witnesses) = (Answer::default(), Vec::new());
    loop {
        match swarm.next() {
            Seen::Message(envelope) if arrives(&answer, &envelope) => {
                match &envelope.message {
                    Message::Spec(spec) if spec.receipts.is_some_and(|it| it.slack_ms.is_some()) => {
                        witnesses.push(spec.id)
                    }
                    Message::Inputs { to, rows, .. } if rows.count() > 0 && witnesses.contains(to) => {
                        answer.witnesses_inputs.push(answer.tokens.len())
                    }
                    Message::Outputs { rows, .. }
                        if rows.end() as usize == PROMPT + answer.rows.len()
                            && is_last(&swarm, &envelope) =>
                    {
                        answer.rows.push(swarm.now)
                    }
                    Message::Receipts { .. } => answer.receipts.push(answer.tokens.len()),
                    _ => {}
                }
                swarm.deliver(envelope);
            }
            Seen::Event(SessionEvent::Token { index, id, .. }) => {
                assert_eq!(id, right.tokens[index as usize]);
                answer.tokens.push(swarm.now);
            }
            Seen::Event(SessionEvent::Done(_)) => return answer,
            Seen::Event(SessionEvent::Failed(error)) => panic!("{error}"),
            _ => {}
        }
    }
}

fn is_last(swarm: &Swarm, envelope: &Envelope) -> bool {
    swarm.peers.iter().any(|it| it.id() == envelope.from && it.peer.advert().span.end == 8)
}

fn calm(latency_ms: u64) -> Answer {
    answer(latency_ms, request(PROMPT, TOKENS), |_, _| true)
}

#[test]
fn late_in_an_answer_a_token_takes_under_half_the_receipts_and_the_messages_to_witnesses() {
    for latency_ms in [10, 40, 100] {
        let Answer { receipts, witnesses_inputs, .. } = calm(latency_ms);
        let counts = [receipts, witnesses_inputs]
            .map(|all| all.iter().filter(|&tokens| (200..300).contains(tokens)).count());
        assert!(counts[0] < 4 * 50 && counts[1] < 2 * 50, "{counts:?} for 100 tokens at {latency_ms} ms");
    }
}

#[test]
fn its_stream_is_as_even_as_the_route_s_and_never_far_behind() {
    for latency_ms in [10, 40, 100] {
        let answer = calm(latency_ms);
        let pace = (answer.rows[300] - answer.rows[200]) / 100;
        let gap = |index: usize| answer.tokens[index + 1] - answer.tokens[index];
        let usual = (3..20).map(gap).max().unwrap();
        for index in 32..380 {
            assert!(gap(index) <= usual + pace / 2, "token {index} took {:?}, for {usual:?}", gap(index));
            let added = answer.delay(index).saturating_sub(answer.delay(10));
            assert!(
                added < (pace * index as u32 / 12).min(Duration::from_millis(1500)),
                "{index}: {added:?}"
            );
        }
    }
}

#[test]
fn its_last_token_is_confirmed_as_soon_as_an_early_one() {
    for tokens in 200..208 {
        let answer = answer(40, request(PROMPT, tokens), |_, _| true);
        let [early, last] = [10, tokens as usize - 1].map(|index| answer.delay(index));
        assert!(last <= early + Duration::from_millis(20), "{last:?} for {early:?}");
    }
}

#[test]
fn a_peer_that_vanishes_with_the_receipts_of_a_round_costs_its_user_no_longer_a_pause_than_early_on() {
    let pause = |is_witness: bool, from: usize| {
        let mut lost = None;
        let answer = answer(40, request(PROMPT, 260), |answer, Envelope { from: sender, to, message }| {
            if let Message::Spec(spec) = message
                && answer.tokens.len() < from
                && spec.receipts.is_some_and(|it| it.slack_ms.is_some() == is_witness)
                && spec.open.is_some_and(|it| it.span.start > 0)
            {
                lost = Some(*to);
            }
            answer.tokens.len() < from || ![Some(*sender), Some(*to)].contains(&lost)
        });
        answer.tokens.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap()
    };
    for is_witness in [false, true] {
        let early = pause(is_witness, 10);
        assert!(early > Duration::from_millis(300), "nothing was lost");
        for from in 200..208 {
            let late = pause(is_witness, from);
            assert!(late < early + Duration::from_millis(300), "{late:?} from {from} on, for {early:?}");
        }
    }
}

#[test]
fn a_hop_keeps_its_receipts_no_longer_than_it_may_and_sends_them_when_asked() {
    let ends = |sent: Sent| {
        Vec::from_iter(sent.into_iter().filter_map(|(_, message)| match message {
            Message::Receipts { start, hashes, .. } => Some(start + hashes.len() as u32),
            _ => None,
        }))
    };
    for is_asked in [false, true] {
        let mut bench = Bench::new();
        let spec = bench.spec(1000, REPAIR);
        let receipts = Some(Receipting { from: 0, slack_ms: None, round_ms: u16::MAX });
        let demand = Demand { length: 1, pace_ms: 100.0, ..spec.demand };
        let spec = bench.start(CLIENT, ReplicaSpec { demand, receipts, ..spec }, 1).unwrap();
        let early = [2, 3].map(|end| bench.say(CLIENT, inputs(spec.id, rows(&[1; 3][..end], end - 1, 0))));
        assert_eq!(ends(early.concat()), [0; 0]);
        let sent = match is_asked {
            true => bench.say(CLIENT, message(&ReplicaSpec { serial: 2, ..spec })),
            false => bench.wait(2.0),
        };
        assert_eq!(ends(sent), [3]);
    }
}
