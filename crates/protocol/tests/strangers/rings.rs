//! A chain is a ring only where that saves more than computing the output head twice costs.

use std::time::Duration;

use relay_protocol::*;

use crate::bench::*;
use crate::swarm::*;

const TOKENS: u32 = 64;

/// One peer with every block, of which the head is worth twenty: about 20 ms. Returns whether the peer picked the last token,
/// and the digest.
fn run(latency_ms: u64, client_head_ms: u64) -> (bool, relay_model::Digest) {
    let mut swarm = Swarm::with_head(vec![Bench::holding(PEER, Span::new(0, 8))], 20.0);
    (swarm.latency, swarm.sampling) =
        (Duration::from_millis(latency_ms), Duration::from_millis(client_head_ms));
    swarm.ask(4, TOKENS);
    let mut is_ring = false;
    loop {
        match swarm.next() {
            Seen::Message(envelope) => {
                if let Message::Spec(spec) = &envelope.message {
                    is_ring = spec.sampler.is_some();
                }
                swarm.deliver(envelope);
            }
            Seen::Event(SessionEvent::Done(digest)) => return (is_ring, digest),
            Seen::Event(event @ (SessionEvent::Failed(_) | SessionEvent::Stalled(_))) => panic!("{event:?}"),
            _ => {}
        }
    }
}

#[test]
fn a_near_client_picks_alone_unless_it_is_slow_and_a_far_one_has_a_ring() {
    let [near, near_and_slow, far] = [run(1, 20), run(1, 80), run(30, 20)];
    assert_eq!([near.0, near_and_slow.0, far.0], [false, true, true]);
    assert_eq!([near.1, near_and_slow.1], [far.1; 2]);
}
