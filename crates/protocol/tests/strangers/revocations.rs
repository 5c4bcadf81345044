//! A peer that has left a session stops reading it, whichever of the client's revocations are lost.

use std::time::Duration;

use relay_protocol::*;

use crate::bench::*;
use crate::liar::LIAR;
use crate::sole_holders::{BACK, FRONT};
use crate::swarm::*;

/// At each of these tokens the last hop is lost, and the other holder is back. No revocation arrives before the token `lost_until`, though
/// every spec does. Says for each capability token that [`LIAR`] has had whether it still works at the end.
fn tokens_that_work(losses: &[u32], lost_until: u32) -> Vec<bool> {
    let peers = [(PEER, FRONT, 1.0), (LIAR, BACK, 0.1), (node(10), BACK, SURELY_SLOWER_MS)];
    let mut swarm = Swarm::new(peers.map(|(id, span, ms)| Bench::costing(id, span, ms)).into());
    swarm.latency = Duration::from_millis(40);
    swarm.gossip(Vec::from_iter(swarm.peers.iter().map(|bench| bench.peer.advert().clone())));
    swarm.ask(8, 600);
    let (mut subscriptions, mut away, mut tokens) = (Vec::new(), None, 0);
    while tokens < lost_until + 200 {
        match swarm.next() {
            Seen::Message(it) if away.is_some_and(|away| [it.from, it.to].contains(&away)) => {}
            Seen::Message(Envelope { from: CLIENT, message: Message::Unsubscribe { .. }, .. })
                if tokens < lost_until => {}
            Seen::Message(envelope) => {
                if let (LIAR, Message::Subscribe(subscribe)) = (envelope.from, &envelope.message) {
                    subscriptions.push(Subscribe { wants_marker: true, ..**subscribe });
                }
                swarm.deliver(envelope)
            }
            Seen::Event(SessionEvent::Token { index, .. }) => {
                tokens += 1;
                if losses.contains(&index) {
                    let lost = *away.insert(if away == Some(LIAR) { node(10) } else { LIAR });
                    swarm.client.handle(swarm.now, Input::Lost(lost));
                }
            }
            _ => {}
        }
    }
    subscriptions.dedup_by_key(|it| it.capability);
    let works = |subscribe| !swarm.peers[0].say(LIAR, Message::Subscribe(Box::new(subscribe))).is_empty();
    subscriptions.into_iter().map(works).collect()
}

#[test]
fn the_answer_to_a_spec_does_not_pass_for_that_to_a_revocation() {
    assert_eq!(tokens_that_work(&[5], 150), [false]);
}

#[test]
fn a_peer_that_leaves_twice_before_any_revocation_arrives_keeps_neither_token() {
    assert_eq!(tokens_that_work(&[5, 150, 300], 350), [false, false]);
}
