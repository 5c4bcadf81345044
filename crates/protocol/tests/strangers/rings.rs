//! A chain is a ring only where that saves more than computing the output head twice costs.

use std::time::Duration;

use relay_protocol::*;

use crate::bench::*;
use crate::swarm::*;

/// One peer with every block. The head is worth six of them: about 6 ms.
fn swarm(latency_ms: u64, client_head_ms: u64) -> Swarm {
    let mut swarm = Swarm::with_head(vec![Bench::holding(PEER, Span::new(0, 8))], 6.0);
    swarm.latency = Duration::from_millis(latency_ms);
    swarm.sampling = Duration::from_millis(client_head_ms);
    swarm
}

/// Runs until `session` has had so many more tokens, and says whether the peer had picked the last of them.
fn is_ring_after(swarm: &mut Swarm, session: SessionId, mut tokens: u32) -> bool {
    let mut was_picked = false;
    while tokens > 0 {
        match swarm.next() {
            Seen::Message(envelope) => {
                if let Message::Outputs { from, is_forwarded, .. } = envelope.message
                    && from.session == session
                {
                    (was_picked, tokens) = (is_forwarded, tokens - 1);
                }
                swarm.deliver(envelope);
            }
            Seen::Event(event @ (SessionEvent::Failed(_) | SessionEvent::Stalled(_))) => panic!("{event:?}"),
            _ => {}
        }
    }
    was_picked
}

/// Runs until a session ends, which must be the shortest.
fn digest(swarm: &mut Swarm) -> relay_model::Digest {
    loop {
        match swarm.next() {
            Seen::Message(envelope) => swarm.deliver(envelope),
            Seen::Event(SessionEvent::Done(digest)) => return digest,
            _ => {}
        }
    }
}

#[test]
fn a_near_client_picks_alone_unless_it_is_slow_and_a_far_one_has_a_ring() {
    let run = |latency_ms, client_head_ms| {
        let mut swarm = swarm(latency_ms, client_head_ms);
        let session = swarm.ask(4, 100);
        (is_ring_after(&mut swarm, session, 20), digest(&mut swarm))
    };
    let [near, near_and_slow, far] = [run(1, 6), run(1, 24), run(10, 6)];
    assert_eq!([near.0, near_and_slow.0, far.0], [false, true, true]);
    assert_eq!([near.1, near_and_slow.1], [far.1; 2]);
}

#[test]
fn a_session_on_a_single_peer_becomes_a_ring_when_it_shares_batches_and_keeps_its_digest() {
    let (mut alone, mut shared) = (swarm(1, 1), swarm(1, 1));
    alone.ask(4, 200);
    let first = shared.ask(4, 200);
    assert!(!is_ring_after(&mut shared, first, 20));
    shared.ask(4, 400);
    assert!(is_ring_after(&mut shared, first, 20));
    assert_eq!(digest(&mut shared), digest(&mut alone));
}

#[test]
fn a_ring_stops_once_its_rows_cannot_reach_its_client() {
    let mut bench = Bench::holding(PEER, Span::new(0, 8));
    bench.feed(Input::Backpressured(CLIENT));
    let mut swarm = Swarm::new(vec![bench]);
    swarm.ask(1, 1000);
    let (asked, mut computed) = (swarm.now, 0);
    while swarm.now - asked < std::time::Duration::from_secs(3) {
        let Seen::Message(envelope) = swarm.next() else { continue };
        if let Message::Status(status) = &envelope.message {
            computed = status.computed;
        }
        swarm.deliver(envelope);
    }
    assert!((2..=4).contains(&computed), "{computed}");
}

#[test]
fn a_ring_that_has_run_a_window_ahead_of_a_vanished_client_is_no_longer_counted_as_load() {
    let (mut bench, last_hop) = (Bench::new(), node(2));
    let mut spec = bench.spec(100, NEWCOMER);
    let id = ReplicaId { epoch: 2, ..spec.id };
    spec.source =
        Some(Source { id, contact: contact(last_hop), capability: 0, from: 0, warn_after_ms: None });
    spec.demand.length = 1;
    let spec = bench.start(CLIENT, spec, 1).unwrap();
    bench.say(last_hop, inputs(spec.id, tokens(1, 1..34)));
    let status = bench.give(CLIENT, &spec).unwrap();
    assert_eq!((status.received, status.computed, status.load.sessions), (34, 33, 1));
    bench.wait(10.0);
    assert_eq!(bench.peer.advert().load.sessions, 0);
}

#[test]
fn a_penalty_on_a_very_long_prompt_makes_no_message_larger_than_a_frame() {
    const PROMPT: usize = 600_000;
    let mut swarm = Swarm::new(vec![Bench::sized(PEER, Span::new(0, 8), 0.001, 1_000_000)]);
    swarm.latency = Duration::from_millis(20);
    let mut request = Request { prompt: vec![200; PROMPT], ..request(PROMPT, 16) };
    request.sampling.repetition_penalty = 1.05;
    swarm.client.ask(swarm.now, request);
    loop {
        match swarm.next() {
            Seen::Message(envelope) => {
                assert!(postcard::to_stdvec(&envelope.message).unwrap().len() <= MAX_FRAME_BYTES);
                swarm.deliver(envelope);
            }
            Seen::Event(SessionEvent::Failed(error)) => panic!("{error}"),
            Seen::Event(SessionEvent::Done(_)) => return,
            _ => {}
        }
    }
}
