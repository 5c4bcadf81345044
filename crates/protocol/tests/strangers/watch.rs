//! A swarm whose user's results are checked as they come, and whose specs and rows are written down.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use relay_protocol::*;

use crate::bench::*;
use crate::swarm::*;

pub struct Watch {
    pub swarm: Swarm,
    pub route: Vec<NodeId>,
    /// Nothing reaches these peers, and nothing comes from them.
    pub away: Vec<NodeId>,
    /// Nor between these pairs.
    pub cuts: Vec<[NodeId; 2]>,
    /// Those of the latest request.
    pub tokens: u32,
    /// Between two of its tokens.
    pub longest_wait: Duration,
    /// All that have arrived, with their receivers.
    pub specs: Vec<(NodeId, ReplicaSpec)>,
    pub inputs: Vec<Fed>,
    right: VecDeque<SessionEvent>,
    last_token: Option<Time>,
}

#[derive(Debug)]
pub struct Fed {
    pub from: NodeId,
    pub to: NodeId,
    pub positions: Range<u32>,
}

impl Watch {
    /// The client knows only the first peer, until others are introduced.
    pub fn new(peers: impl IntoIterator<Item = Bench>) -> Watch {
        let mut swarm = Swarm::with_head(Vec::from_iter(peers), 0.0);
        (swarm.latency, swarm.background_sampling) = (Duration::from_millis(20), Duration::from_millis(15));
        swarm.gossip([swarm.peers[0].peer.advert().clone()]);
        let (route, away, cuts, tokens, longest_wait, specs, inputs, right, last_token) = Default::default();
        Watch { swarm, route, away, cuts, tokens, longest_wait, specs, inputs, right, last_token }
    }

    pub fn introduce(&mut self, ids: &[NodeId]) {
        let adverts = Vec::from_iter(ids.iter().map(|&id| self.bench(id).peer.advert().clone()));
        self.swarm.gossip(adverts);
    }

    pub fn bench(&mut self, id: NodeId) -> &mut Bench {
        self.swarm.peers.iter_mut().find(|bench| bench.id() == id).unwrap()
    }

    pub fn ask(&mut self, request: &Request) {
        (self.right, self.tokens, self.last_token) = (right_results(request), 0, None);
        self.swarm.client.ask(self.swarm.now, request.clone());
    }

    /// Breaks the client's connections to some peers, which then stay away.
    pub fn lose(&mut self, ids: &[NodeId]) {
        self.away.extend(ids);
        ids.iter().for_each(|&id| self.swarm.client.handle(self.swarm.now, Input::Lost(id)));
    }

    pub fn is_done(&self) -> bool {
        self.right.is_empty()
    }

    pub fn run_until(&mut self, is_over: impl Fn(&Watch) -> bool) {
        while !is_over(self) {
            self.step(Some);
        }
    }

    /// Lets one thing happen. A message goes through the hands of `tamper`.
    pub fn step(&mut self, tamper: impl FnOnce(Envelope) -> Option<Envelope>) {
        match self.swarm.next() {
            Seen::Message(it) if self.away.contains(&it.from) || self.away.contains(&it.to) => {}
            Seen::Message(it)
                if self.cuts.contains(&[it.from, it.to]) || self.cuts.contains(&[it.to, it.from]) => {}
            Seen::Message(it) => tamper(it).into_iter().for_each(|it| self.deliver(it)),
            Seen::Event(SessionEvent::Route(hops)) => self.route = hops.iter().map(|hop| hop.0).collect(),
            Seen::Event(event) if let Some(result) = result(&event) => self.check(result),
            Seen::Event(_) | Seen::Nothing => {}
        }
    }

    pub fn deliver(&mut self, envelope: Envelope) {
        let Envelope { from, to, ref message } = envelope;
        match message {
            Message::Spec(spec) => self.specs.push((to, (**spec).clone())),
            Message::Inputs { rows, .. } if rows.count() > 0 => {
                self.inputs.push(Fed { from, to, positions: rows.start..rows.end() })
            }
            _ => {}
        }
        self.swarm.deliver(envelope);
    }

    /// The end of the inputs that one node has sent another.
    pub fn fed(&self, from: NodeId, to: NodeId) -> u32 {
        self.inputs.iter().rfind(|it| (it.from, it.to) == (from, to)).map_or(0, |it| it.positions.end)
    }

    /// How many inputs a peer has been sent, by anybody.
    pub fn rows_to(&self, peer: NodeId) -> usize {
        self.inputs.iter().filter(|it| it.to == peer).map(|it| it.positions.len()).sum()
    }

    /// The latest replica that a peer has been asked to open.
    pub fn opened(&self, peer: NodeId) -> Option<(ReplicaId, Open)> {
        self.specs.iter().rev().filter(|it| it.0 == peer).find_map(|(_, spec)| Some((spec.id, spec.open?)))
    }

    fn check(&mut self, result: SessionEvent) {
        assert!(!matches!(result, SessionEvent::Failed(_)), "{result:?}");
        assert!(self.right.pop_front().as_ref() == Some(&result), "result {} is wrong", self.tokens);
        if matches!(result, SessionEvent::Token { .. }) {
            let since = self.last_token.replace(self.swarm.now).unwrap_or(self.swarm.now);
            (self.tokens, self.longest_wait) =
                (self.tokens + 1, self.longest_wait.max(self.swarm.now - since));
        }
    }
}

impl Envelope {
    /// The rows in it, unless it has none.
    pub fn rows_mut(&mut self) -> Option<&mut Rows> {
        match &mut self.message {
            Message::Inputs { rows, .. } | Message::Outputs { rows, .. } if rows.count() > 0 => Some(rows),
            _ => None,
        }
    }
}

/// A log as a liar tells it: its running hash before each position.
pub struct FalseLog(BTreeMap<u32, RunningHash>);

impl FalseLog {
    pub fn new(boundary: u16) -> FalseLog {
        FalseLog([(0, first_hash(boundary))].into())
    }

    /// Changes those of some true `rows` that lie at `first` or beyond. It must have seen all before them.
    pub fn forge(&mut self, rows: &mut Rows, first: u32) {
        rows.hash = self.0[&rows.start];
        let values = rows.values.chunks_mut(MODEL.info().width);
        for ((position, &prefix), row) in (rows.start..).zip(&rows.prefixes).zip(values) {
            if position >= first {
                row[0] += 1.0;
            }
            rows.hash = chain(rows.hash, prefix, row);
            self.0.insert(position + 1, rows.hash);
        }
    }
}
