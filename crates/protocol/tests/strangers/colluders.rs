//! Two peers that lie together.

use std::sync::Arc;
use std::time::Duration;

use relay_model::Reference;
use relay_protocol::*;

use crate::bench::*;
use crate::drafts;
use crate::liar::*;
use crate::sole_holders::*;
use crate::swarm::*;

const ACCOMPLICE: NodeId = node(3);

/// How many of two quick peers a verified session takes, beside two others at a quarter of their speed.
fn quick_peers_taken(addresses: [&str; 4]) -> usize {
    let peers = [(node(10), 4.0), (node(11), 4.0), (LIAR, 1.0), (ACCOMPLICE, 1.0)];
    let benches = peers.into_iter().zip(addresses).map(|((id, step_ms), address)| {
        let mut bench = Bench::costing(id, ALL, step_ms);
        bench.peer.set_address(bench.now, Address(address.into()), None);
        bench
    });
    let mut swarm = Swarm::new(benches.collect());
    swarm.latency = Duration::from_millis(40);
    swarm.gossip(adverts(&swarm));
    let answer = ask(&mut swarm, request(40, 600).verifying(Verify::Always), &[]);
    answer.is_right_but_for(&[]);
    [LIAR, ACCOMPLICE].iter().filter(|&&peer| answer.chains.iter().flatten().any(|hop| hop.0 == peer)).count()
}

fn adverts(swarm: &Swarm) -> Vec<Arc<Advert>> {
    swarm.peers.iter().map(|bench| bench.peer.advert().clone()).collect()
}

#[test]
fn two_peers_on_one_machine_do_not_vouch_for_each_other_while_there_are_holders_elsewhere() {
    assert_eq!(quick_peers_taken(["192.0.2.1:1", "192.0.2.2:1", "192.0.2.7:1", "192.0.2.8:1"]), 2);
    assert_eq!(quick_peers_taken(["192.0.2.7:3", "192.0.2.7:4", "192.0.2.7:1", "192.0.2.7:2"]), 2);
    assert_eq!(quick_peers_taken(["192.0.2.1:1", "192.0.2.2:1", "192.0.2.7:1", "192.0.2.7:2"]), 1);
}

/// The second hop of a ring forges the row of a right draft, and the last sends the first a wrong token for that position. Both then leave.
/// The third hop passes the forgery on to the new last hop, and replaces it by the wrong token's row when its new source sends that.
#[test]
fn two_peers_that_have_left_a_ring_change_no_token_by_a_forged_draft() {
    const FIRST: NodeId = node(10);
    const THIRD: NodeId = node(11);
    const NEW_SECOND: NodeId = node(12);
    const NEW_LAST: NodeId = node(13);
    let peers = [(FIRST, 0), (LIAR, 2), (THIRD, 4), (ACCOMPLICE, 6), (NEW_SECOND, 2), (NEW_LAST, 6)];
    let mut swarm = Swarm::with_head(
        peers.map(|(id, start)| Bench::holding(id, Span::new(start, start + 2))).into(),
        0.0,
    );
    swarm.latency = Duration::from_millis(20);
    swarm.gossip(adverts(&swarm)[..4].to_vec());
    let request = Request { is_drafted: true, ..request(10, 40) };
    let right = Reference::new(MODEL.clone()).unwrap().run(&request.prompt, &request.sampling, 40);
    let (truth, mut text) = ([&request.prompt[..], &right.tokens].concat(), request.prompt.clone());
    swarm.client.ask(swarm.now, request);

    // The only draft is for this position.
    let (drafted, width) = (16, MODEL.info().width);
    let mut hash = first_hash(4);
    let (mut has_forged, mut has_misled, mut has_spread, mut held) = (false, false, false, Vec::new());
    let digest = loop {
        while let Some(order) = swarm.client.poll_draft_order() {
            let is_due = order.from as usize + order.tokens.len() == drafted && !has_forged;
            swarm.client.on_draft(
                swarm.now,
                order.session,
                is_due.then(|| Draft { token: truth[drafted], confidence: 1.0 }),
            );
        }
        match swarm.next() {
            Seen::Message(it)
                if has_forged
                    && has_misled
                    && [it.from, it.to].iter().any(|it| [LIAR, ACCOMPLICE].contains(it)) => {}
            Seen::Message(mut envelope) => {
                match (envelope.from, &mut envelope.message) {
                    (LIAR, Message::Inputs { rows, .. }) if rows.count() > 0 => {
                        let mut values = rows.values.to_vec();
                        for ((position, &prefix), row) in
                            (rows.start as usize..).zip(&rows.prefixes).zip(values.chunks_mut(width))
                        {
                            if position == drafted {
                                (row[0], has_forged) = (row[0] + 1.0, rows.drafts > 0);
                            }
                            hash = chain(hash, prefix, row);
                        }
                        (rows.values, rows.hash) = (values.into(), hash);
                    }
                    (ACCOMPLICE, Message::Outputs { rows, .. }) if rows.end() as usize >= drafted => continue,
                    (ACCOMPLICE, Message::Inputs { rows, .. }) if rows.end() as usize > drafted => {
                        *rows =
                            drafts::rows(&[&truth[..drafted], &[truth[drafted] ^ 1]].concat(), drafted, 0);
                        has_misled = true;
                    }
                    (NEW_SECOND, Message::Inputs { rows, .. }) if rows.count() > 0 && !has_spread => {
                        held.push(envelope);
                        continue;
                    }
                    // The true token would show the first hop that it has been misled.
                    (NEW_LAST, Message::Inputs { rows, .. })
                        if rows.end() as usize > drafted && text.len() <= drafted + 1 =>
                    {
                        continue;
                    }
                    (NEW_LAST, Message::Outputs { rows, .. }) => has_spread |= rows.end() as usize > drafted,
                    _ => {}
                }
                let is_last_lie = has_forged && has_misled && [LIAR, ACCOMPLICE].contains(&envelope.from);
                swarm.deliver(envelope);
                if is_last_lie {
                    swarm.gossip(adverts(&swarm));
                    [LIAR, ACCOMPLICE]
                        .into_iter()
                        .for_each(|it| swarm.client.handle(swarm.now, Input::Lost(it)));
                }
                held.extract_if(.., |_| has_spread).for_each(|it| swarm.deliver(it));
            }
            Seen::Event(SessionEvent::Token { id, .. }) => {
                text.push(id);
                assert!(truth.starts_with(&text), "a token is wrong");
            }
            Seen::Event(SessionEvent::Done(digest)) => break digest,
            Seen::Event(SessionEvent::Failed(error)) => panic!("{error}"),
            _ => {}
        }
    };
    assert_eq!((has_forged, has_spread, digest), (true, true, right.digest));
}
