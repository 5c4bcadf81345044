//! A session that needs a feature routes by it.

use std::collections::BTreeSet;
use std::sync::Arc;

use relay_protocol::*;

use crate::bench::*;
use crate::false_adverts::signed;
use crate::steering::steered;
use crate::swarm::*;

const ALL: Span = Span::new(0, 8);

/// The first peer, which is by far the quickest, names no feature.
fn as_told(advert: &Advert) -> Arc<Advert> {
    let features = if advert.contact.id == PEER { Features::NONE } else { advert.features };
    signed(Advert { features, ..advert.clone() })
}

/// The peers that are asked for replicas until the session's end or its first stall, and which of those it was.
fn ask(request: Request, others: u16) -> (BTreeSet<NodeId>, SessionEvent) {
    let slow = (0..others).map(|number| Bench::costing(node(2 + number), ALL, SURELY_SLOWER_MS));
    let mut swarm = Swarm::new([Bench::holding(PEER, ALL)].into_iter().chain(slow).collect());
    let adverts = Vec::from_iter(swarm.peers.iter().map(|it| as_told(it.peer.advert())));
    swarm.gossip(adverts);
    swarm.client.ask(swarm.now, Request { verified: false, ..request });
    let mut asked = BTreeSet::new();
    loop {
        match swarm.next() {
            Seen::Message(mut envelope) => {
                let adverts = match &mut envelope.message {
                    Message::Spec(_) | Message::HookedSpec { .. } => {
                        asked.insert(envelope.to);
                        vec![]
                    }
                    Message::Pong { advert, .. } => vec![advert],
                    Message::SyncReply { entries, .. } | Message::Gossip(entries) => {
                        entries.iter_mut().map(|entry| &mut entry.advert).collect()
                    }
                    _ => vec![],
                };
                adverts.into_iter().for_each(|advert| *advert = as_told(advert));
                swarm.deliver(envelope);
            }
            Seen::Event(
                end @ (SessionEvent::Done(_) | SessionEvent::Failed(_) | SessionEvent::Stalled(_)),
            ) => {
                return (asked, end);
            }
            _ => {}
        }
    }
}

#[test]
fn only_a_session_that_needs_a_feature_passes_over_a_peer_without_it() {
    assert!(ask(request(20, 5), 1).0.contains(&PEER));
    let request = steered(request(20, 5));
    assert_eq!(ask(request.clone(), 1), ([node(2)].into(), right_results(&request).pop_back().unwrap()));
}

#[test]
fn a_session_is_refused_if_no_holder_has_its_feature() {
    let (asked, end) = ask(steered(request(20, 5)), 0);
    assert!(asked.is_empty(), "{asked:?}");
    assert!(matches!(end, SessionEvent::Failed(GenerateError::Busy { full: ALL, .. })), "{end:?}");
}
