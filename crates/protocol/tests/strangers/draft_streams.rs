//! Drafts that are under way when a stream starts anew neither hold a session up, nor are sent without end.

use std::time::Duration;

use relay_model::Reference;
use relay_protocol::*;

use crate::bench::*;
use crate::drafts::{READER, read_in, rows};
use crate::swarm::*;

#[test]
fn a_reader_that_subscribes_over_and_over_is_not_sent_the_same_drafts_without_end() {
    let (mut bench, spec) = read_in(Class::Repair);
    bench.say(CLIENT, inputs(spec.id, rows(&[1; 16], 1, 15)));
    let open = bench.spec(1000, REPAIR).open.map(|it| Open { secret: Secret([1; 16]), ..it });
    let first = subscribe(&ReplicaSpec { open, ..spec }, READER);
    let sent = (2..1002).map(|serial| {
        let subscription = Subscription { from: 1, ..subscription(serial, Class::Repair) };
        let message = Message::Subscribe(Box::new(Subscribe { subscription, ..first }));
        rows_to(READER, &[bench.say(READER, message), bench.wait(0.002)].concat())
    });
    let sent: u32 = sent.sum();
    assert!((15..500).contains(&sent), "{sent} rows of a log of 16");
}

/// The outputs to the client are lost from its token `last_heard` on, so the ring runs ahead, and then the first hop fails. Returns how
/// many replicas of the other hops are then opened anew.
fn replaces_its_first_hop(is_drafted: bool, last_heard: u32) -> u32 {
    let spans = [Span::new(0, 3), Span::new(3, 5), Span::new(5, 8), Span::new(0, 3)];
    let mut swarm =
        Swarm::new((10..).zip(spans).map(|(number, span)| Bench::holding(node(number), span)).collect());
    swarm.latency = Duration::from_millis(20);
    swarm.gossip(Vec::from_iter(swarm.peers.iter().map(|bench| bench.peer.advert().clone())));
    let request = Request { is_drafted, ..request(10, 80) };
    let right = Reference::new(MODEL.clone()).unwrap().run(&request.prompt, &request.sampling, 80);
    let truth = [&request.prompt[..], &right.tokens].concat();
    swarm.client.ask(swarm.now, request);
    let (mut first_hop, mut failure, mut is_rerouted, mut reopened) = (PEER, None, false, 0);
    loop {
        while let Some(order) = swarm.client.poll_draft_order() {
            let position = order.from as usize + order.tokens.len();
            let token = truth[position] ^ u32::from(position.is_multiple_of(4));
            swarm.client.on_draft(swarm.now, order.session, Some(Draft { token, confidence: 0.9 }));
        }
        match swarm.next() {
            Seen::Message(Envelope { message: Message::Outputs { .. }, .. })
                if failure.is_some() && !is_rerouted => {}
            Seen::Message(Envelope { from, to, .. })
                if failure.is_some_and(|(peer, at)| swarm.now > at && [from, to].contains(&peer)) => {}
            Seen::Message(envelope) => {
                let open = envelope.opening().and_then(|spec| spec.open);
                reopened += u32::from(failure.is_some() && open.is_some_and(|it| it.span.start > 0));
                swarm.deliver(envelope);
            }
            Seen::Event(SessionEvent::Route(_)) if failure.is_some() => is_rerouted = true,
            Seen::Event(SessionEvent::Route(route)) => first_hop = route[0].0,
            Seen::Event(SessionEvent::Token { index, id, .. }) => {
                assert_eq!(id, right.tokens[index as usize]);
                if index == last_heard {
                    failure = Some((first_hop, swarm.now + Duration::from_millis(200)));
                }
            }
            Seen::Event(SessionEvent::Done(_)) => {
                assert!(is_rerouted);
                return reopened;
            }
            Seen::Event(SessionEvent::Failed(error)) => panic!("{error}"),
            _ => {}
        }
    }
}

#[test]
fn a_wrong_draft_that_the_ring_has_left_behind_does_not_keep_a_new_first_hop_from_being_confirmed() {
    for is_drafted in [false, true] {
        let reopened =
            Vec::from_iter((20..28).map(|last_heard| replaces_its_first_hop(is_drafted, last_heard)));
        assert_eq!(reopened, [0; 8], "drafted: {is_drafted}");
    }
}

/// What the user of a request without a limit is told beside tokens, on peers that have room for far fewer, and how many tokens come.
fn fills_the_swarm(request: Request) -> (Vec<String>, u32) {
    let spans = [Span::new(0, 4), Span::new(4, 8)];
    let peers = (10..).zip(spans).map(|(number, span)| Bench::sized(node(number), span, 1.0, 256));
    let mut swarm = Swarm::new(peers.collect());
    swarm.latency = Duration::from_millis(20);
    swarm.gossip(Vec::from_iter(swarm.peers.iter().map(|bench| bench.peer.advert().clone())));
    let right = Reference::new(MODEL.clone()).unwrap().run(&request.prompt, &request.sampling, 400);
    let truth = [&request.prompt[..], &right.tokens].concat();
    swarm.client.ask(swarm.now, request);
    let (mut told, mut tokens) = (Vec::new(), 0);
    loop {
        while let Some(order) = swarm.client.poll_draft_order() {
            let token = truth[order.from as usize + order.tokens.len()];
            swarm.client.on_draft(swarm.now, order.session, Some(Draft { token, confidence: 0.99 }));
        }
        match swarm.next() {
            Seen::Message(envelope) => swarm.deliver(envelope),
            Seen::Event(SessionEvent::Token { .. }) => tokens += 1,
            Seen::Event(SessionEvent::Trip { .. }) | Seen::Nothing => {}
            Seen::Event(event) => {
                told.push(format!("{event:?}"));
                if matches!(event, SessionEvent::Done(_) | SessionEvent::Failed(_)) {
                    return (told, tokens);
                }
            }
        }
    }
}

#[test]
fn a_session_that_fills_the_swarm_ends_as_it_does_without_drafts() {
    for (caller_chooses, prompt) in
        [false, true].into_iter().flat_map(|it| (1..20).map(move |prompt| (it, prompt)))
    {
        let request = Request { caller_chooses, ..unlimited(prompt as usize) };
        let [plain, drafted] =
            [false, true].map(|is_drafted| fills_the_swarm(Request { is_drafted, ..request.clone() }));
        assert_eq!((drafted.1, &drafted), (257 - prompt, &plain));
    }
}

/// How long a verified answer takes whose tokens its caller chooses, if every draft but one in `wrong_every` is right.
fn time_of_a_chosen_answer(spans: &[Span], is_drafted: bool, wrong_every: usize) -> Duration {
    let peers = (10..).zip(spans.repeat(2)).map(|(number, span)| Bench::holding(node(number), span));
    let mut swarm = Swarm::new(peers.collect());
    swarm.latency = Duration::from_millis(5);
    swarm.gossip(Vec::from_iter(swarm.peers.iter().map(|bench| bench.peer.advert().clone())));
    let request = Request { is_drafted, verified: true, caller_chooses: true, ..request(10, 100) };
    let right = Reference::new(MODEL.clone()).unwrap().run(&request.prompt, &request.sampling, 100);
    let (truth, began) = ([&request.prompt[..], &right.tokens].concat(), swarm.now);
    swarm.client.ask(swarm.now, request);
    loop {
        while let Some(order) = swarm.client.poll_draft_order() {
            let position = order.from as usize + order.tokens.len();
            let token = truth[position] ^ u32::from(position.is_multiple_of(wrong_every));
            swarm.client.on_draft(swarm.now, order.session, Some(Draft { token, confidence: 0.9 }));
        }
        match swarm.next() {
            Seen::Message(envelope) => swarm.deliver(envelope),
            Seen::Event(SessionEvent::Token { index, id, .. }) => {
                assert_eq!(id, right.tokens[index as usize])
            }
            Seen::Event(SessionEvent::Done(_)) => return swarm.now - began,
            Seen::Event(SessionEvent::Failed(error)) => panic!("{error}"),
            _ => {}
        }
    }
}

#[test]
fn drafts_never_slow_a_verified_answer_whose_caller_chooses_the_tokens() {
    let thirds = [Span::new(0, 3), Span::new(3, 5), Span::new(5, 8)];
    for spans in [&[Span::new(0, 8)][..], &[Span::new(0, 4), Span::new(4, 8)], &thirds] {
        let undrafted = time_of_a_chosen_answer(spans, false, 1);
        for wrong_every in [2, 4, 1000] {
            let drafted = time_of_a_chosen_answer(spans, true, wrong_every);
            assert!(drafted <= undrafted.mul_f32(1.05), "{drafted:?} for {undrafted:?} on {spans:?}");
        }
    }
}
