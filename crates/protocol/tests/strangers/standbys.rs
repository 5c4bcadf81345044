//! A peer that the user has never seen in a route cannot change a token.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use relay_model::Reference;
use relay_protocol::*;

use crate::bench::*;
use crate::swarm::*;

const PROMPT: usize = 400;
const TOKENS: u32 = 600;

/// Changes the rows that peers send, and gives them hashes that their readers will accept.
#[derive(Default)]
struct Forger {
    /// The running hash of each forged stream after each position.
    hashes: BTreeMap<(ReplicaId, u32), u64>,
}

impl Forger {
    fn forge(&mut self, reader: ReplicaId, boundary: u16, rows: &mut Rows) {
        let model = MODEL.info();
        let first = chain(model.id, boundary.into(), &[]);
        rows.hash = self.hashes.get(&(reader, rows.start)).copied().unwrap_or(first);
        for ((end, &prefix), row) in
            (rows.start + 1..).zip(&rows.prefixes).zip(rows.values.chunks_mut(model.width))
        {
            row[0] += 1.0;
            rows.hash = chain(rows.hash, prefix, row);
            self.hashes.insert((reader, end), rows.hash);
        }
    }
}

/// One peer holds the whole model, and its only fallback is a chain of two, of which the first lies to the second. Then
/// the liar and the route's peer die, and the second must serve behind an honest newcomer.
#[test]
fn a_replica_that_a_standby_has_fed_does_not_bring_those_rows_into_a_route() {
    const LIAR: NodeId = node(2);
    const FED: NodeId = node(3);
    const HONEST: NodeId = node(4);
    let holdings = [(PEER, Span::new(0, 8)), (LIAR, BLOCKS), (FED, Span::new(4, 8)), (HONEST, BLOCKS)];
    let mut swarm = Swarm::new(holdings.map(|(id, span)| Bench::holding(id, span)).into());
    swarm.latency = Duration::from_millis(20);
    let request = Request { caller_chooses: true, ..request(PROMPT, TOKENS) };
    swarm.client.ask(swarm.now, request.clone());

    let (mut forger, mut shown, mut tokens) = (Forger::default(), BTreeSet::new(), Vec::new());
    let (mut dead, mut poisoned) = (vec![HONEST], 0);
    let digest = loop {
        match swarm.next() {
            Seen::Message(Envelope { from, to, .. }) if dead.contains(&from) || dead.contains(&to) => {}
            Seen::Message(mut envelope) => {
                match (envelope.from, &mut envelope.message) {
                    (LIAR, Message::Inputs { to, rows, .. }) => forger.forge(*to, BLOCKS.end, rows),
                    (FED, Message::Status(status)) if dead == [HONEST] => poisoned = status.computed,
                    _ => {}
                }
                swarm.deliver(envelope);
            }
            Seen::Event(SessionEvent::Route(route)) => shown.extend(route.iter().map(|hop| hop.0)),
            Seen::Event(SessionEvent::Token { index, id, .. }) => {
                tokens.push(id);
                if index == 0 {
                    swarm.gossip([1, 2].map(|index| swarm.peers[index].peer.advert().clone()));
                }
                if poisoned > PROMPT as u32 && dead == [HONEST] {
                    swarm.gossip([swarm.peers[3].peer.advert().clone()]);
                    dead = vec![LIAR, PEER];
                    dead.iter().for_each(|&peer| swarm.client.handle(swarm.now, Input::Lost(peer)));
                }
            }
            Seen::Event(SessionEvent::Done(digest)) => break digest,
            Seen::Event(SessionEvent::Failed(error)) => panic!("{error}"),
            _ => {}
        }
    };
    assert_eq!(shown, [PEER, FED, HONEST].into(), "the standby computed {poisoned} forged rows");
    let right = Reference::new(MODEL.clone()).unwrap().run(&request.prompt, &request.sampling, TOKENS);
    assert_eq!((tokens, digest), (right.tokens, right.digest));
}
