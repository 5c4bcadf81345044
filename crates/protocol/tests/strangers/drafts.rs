//! Drafts change only time, whatever is lost on the way, and a client cannot make a peer compute many in vain.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use relay_model::{Reference, Sampling};
use relay_protocol::*;

use crate::bench::*;
use crate::swarm::*;

pub const READER: NodeId = node(2);
const NEXT_SOURCE: NodeId = node(3);

/// The rows of `text` from `start` on, of which the last so many are `drafts`.
pub fn rows(text: &[u32], start: usize, drafts: u8) -> Rows {
    let hashes = text.iter().scan(first_hash(0), |hash, &token| {
        *hash = chain(*hash, RunningHash::ZERO, &[token as f32]);
        Some(*hash)
    });
    let prefixes = Vec::from_iter(hashes.skip(start));
    let values = text[start..].iter().map(|&token| token as f32).collect();
    Rows {
        start: start as u32,
        hash: prefixes[prefixes.len() - 1],
        prefixes: prefixes.into(),
        values,
        drafts,
    }
}

/// A replica of a session that has one token, which its client copies and one other reads in this `class`.
pub fn read_in(class: Class) -> (Bench, ReplicaSpec) {
    let mut bench = Bench::new();
    let spec = bench.spec(1000, REPAIR);
    let (demand, copy) = (Demand { length: 1, ..spec.demand }, Some(subscription(1, Class::Repair)));
    let spec = ReplicaSpec { demand, copy, ..spec };
    let subscribe = Subscribe { subscription: subscription(1, class), ..subscribe(&spec, READER) };
    let spec = bench.start(CLIENT, spec, 1).unwrap();
    bench.say(READER, Message::Subscribe(Box::new(subscribe)));
    bench.wait(1.0);
    (bench, spec)
}

#[test]
fn drafts_go_to_the_next_hop_and_neither_to_a_copy_nor_to_the_client_s_saved_inputs() {
    let sent = [Class::Repair, Class::Background].map(|class| {
        let (mut bench, spec) = read_in(class);
        let sent = [bench.say(CLIENT, inputs(spec.id, rows(&[1; 13], 1, 12))), bench.wait(1.0)].concat();
        [READER, CLIENT].map(|node| rows_to(node, &sent))
    });
    assert_eq!(sent, [[12, 0], [0, 0]]);
}

#[test]
fn a_status_counts_drafts_only_once_the_client_has_named_their_tokens() {
    let (mut bench, spec) = read_in(Class::Repair);
    bench.say(CLIENT, inputs(spec.id, rows(&[1, 2, 3, 4], 1, 3)));
    let prefixes = rows(&[1, 2, 9], 1, 0).prefixes[..].try_into().unwrap();
    let counts = [READER, CLIENT].map(|sender| {
        bench.say(sender, Message::Commit { id: spec.id, length: 3, prefixes });
        let Status { received, computed, drafted, .. } = bench.give(CLIENT, &spec).unwrap();
        (received, computed, drafted)
    });
    assert_eq!(counts, [(1, 1, 3), (2, 2, 2)]);
}

#[test]
fn a_client_whose_drafts_are_all_wrong_gets_few_of_them_computed() {
    let ((mut bench, spec), mut text, mut computed) = (read_in(Class::Repair), vec![1], 0);
    for token in 0..200 {
        let (length, guessed) = (text.len(), [&text[..], &[7; 15]].concat());
        text.push(token % 7);
        for rows in [rows(&guessed, length, 15), rows(&text, length, 0)] {
            let sent = [bench.say(CLIENT, inputs(spec.id, rows)), bench.wait(0.1)].concat();
            computed += rows_to(READER, &sent);
        }
    }
    assert_eq!(bench.give(CLIENT, &spec).unwrap().computed, 201);
    assert!((200..200 + 128 + 2 * 200).contains(&computed), "{computed}");
}

#[test]
fn a_slow_peer_takes_drafts_one_a_batch() {
    let first_batches = [0.05, 5.0].map(|position_ms| {
        let config = peer_config(PEER, BLOCKS);
        let mut bench = Bench::serving(PeerConfig { cost: Cost { position_ms, ..config.cost }, ..config });
        let mut spec = bench.spec(1000, REPAIR);
        spec.demand.length = 1;
        let spec = bench.start(CLIENT, spec, 1).unwrap();
        bench.hold_work();
        bench.say(CLIENT, inputs(spec.id, rows(&[1; 13], 1, 12)));
        let Some([Work::Batch(jobs)]) = bench.held_work.as_deref() else { panic!("no batch has begun") };
        let positions = jobs[0].positions;
        bench.release_work();
        bench.wait(1.0);
        (positions, bench.give(CLIENT, &spec).unwrap().drafted)
    });
    assert_eq!(first_batches, [(12, 12), (1, 12)]);
}

/// A hop that is about to leave could send a forged draft on its way, and then replace it by a wrong one that it calls committed.
#[test]
fn a_new_source_s_draft_does_not_confirm_what_the_old_one_has_committed() {
    let (span, row) = (Span::new(4, 8), [1.5; 4]);
    let first = chain(first_hash(4), RunningHash(1), &row);
    let rows = |drafts| Rows {
        start: 0,
        prefixes: vec![RunningHash(1), RunningHash(2)].into(),
        values: [row, row].concat().into(),
        hash: chain(first, RunningHash(2), &row),
        drafts,
    };
    let confirmed = [1, 0].map(|drafts| {
        let mut bench = Bench::holding(PEER, span);
        let spec = bench.spec(100, REPAIR);
        let reading = |peer, epoch| ReplicaSpec {
            serial: epoch,
            open: spec.open.map(|open| Open { span, ..open }),
            demand: Demand { length: 2, ..spec.demand },
            source: Some(Source {
                contact: contact(peer),
                id: ReplicaId { epoch: 10 + epoch, ..spec.id },
                capability: 0,
                from: 0,
                warn_after_ms: None,
            }),
            ..spec.clone()
        };
        let fed = |serial, rows| Message::Inputs { to: spec.id, serial, rows, spent: Spent::default() };
        bench.give(CLIENT, &reading(READER, 1));
        bench.say(READER, fed(1, rows(0)));
        bench.give(CLIENT, &reading(NEXT_SOURCE, 2));
        bench.say(NEXT_SOURCE, fed(2, rows(drafts))).into_iter().find_map(|sent| match sent {
            (CLIENT, Message::Inputs { rows, .. }) => Some(rows.start),
            _ => None,
        })
    });
    assert_eq!(confirmed, [Some(1), Some(2)]);
}

/// Runs a session whose drafter is right three times in four, while so many of its rows in a hundred are lost. Returns its trips.
fn trips(request: Request, lost: u32, seed: u64) -> u32 {
    let spans = [Span::new(0, 3), Span::new(3, 5), Span::new(5, 8)];
    let mut swarm =
        Swarm::new((10..).zip(spans).map(|(number, span)| Bench::holding(node(number), span)).collect());
    swarm.latency = Duration::from_millis(20);
    swarm.gossip(Vec::from_iter(swarm.peers.iter().map(|bench| bench.peer.advert().clone())));
    let right =
        Reference::new(MODEL.clone()).unwrap().run(&request.prompt, &request.sampling, request.max_tokens);
    let (truth, mut text) = ([&request.prompt[..], &right.tokens].concat(), request.prompt.clone());
    swarm.client.ask(swarm.now, Request { is_drafted: true, ..request });
    let (mut rng, mut tokens, mut trips) =
        (rand::rngs::Xoshiro256PlusPlus::seed_from_u64(seed), Vec::new(), 0);
    loop {
        while let Some(order) = swarm.client.poll_draft_order() {
            text.truncate(order.from as usize);
            text.extend(order.tokens);
            let token = truth[text.len()] ^ u32::from(rng.random_ratio(1, 4));
            text.push(token);
            swarm.client.on_draft(swarm.now, order.session, Some(Draft { token, confidence: 0.8 }));
        }
        match swarm.next() {
            Seen::Message(Envelope {
                message: Message::Inputs { .. } | Message::Outputs { .. } | Message::Commit { .. },
                ..
            }) if rng.random_ratio(lost, 100) => {}
            Seen::Message(envelope) => swarm.deliver(envelope),
            Seen::Event(SessionEvent::Token { id, .. }) => tokens.push(id),
            Seen::Event(SessionEvent::Trip { .. }) => trips += 1,
            Seen::Event(SessionEvent::Done(digest)) => {
                assert_eq!((tokens, digest), (right.tokens, right.digest), "seed {seed}");
                return trips;
            }
            Seen::Event(SessionEvent::Failed(error)) => panic!("seed {seed}: {error}"),
            _ => {}
        }
    }
}

fn requests() -> [Request; 3] {
    let plain = request(10, 60);
    let sampling = Sampling { repetition_penalty: 1.5, frequency_penalty: 2.0, ..plain.sampling.clone() };
    [Request { sampling, ..plain.clone() }, Request { caller_chooses: true, ..plain.clone() }, plain]
}

#[test]
fn a_trip_yields_several_exact_tokens_with_penalties_and_without_a_ring() {
    for request in requests() {
        let trips = trips(request.clone(), 0, 1);
        assert!(trips < 35, "{trips} trips for {request:?}");
    }
}

#[test]
fn every_token_is_exact_whichever_drafts_corrections_and_commits_are_lost() {
    for seed in 0..100 {
        requests().into_iter().for_each(|request| _ = trips(request, 5, seed));
    }
}
