//! Which peers each token really came through, from the messages alone. It asks no node, and changes nothing.
//!
//! A token came through a chain if, before its user had it, the row at its position had passed from each hop to the next and from the
//! last to the client. A row may pass by way of the client. The order is free: a hop that has computed a row of an earlier source
//! stands behind its new one once that has sent the same row. A later row will do too, since it carries the running hash of all before it.
//!
//! Rows between two hops on one peer pass in no message. The one that the client named is taken to have given each row that nobody
//! else gave. For any other row, the peer's word to the client that it has been confirmed must do.
//!
//! Witnesses may read the route, and so are no chain of their own. Those that are shown must have been asked for. And in each block that the
//! user does not know to be unverified, two peers' receipts for the position must have reached the client.

use std::ops::Range;

use relay_protocol::{Message, NodeId, Parent, ReplicaId, Span};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::identity::Identity;
use crate::world::{Node, Session};

/// What one message shows of the way that rows take.
pub(super) enum Footstep {
    /// A client has asked for a replica.
    Opened { session: Session, id: ReplicaId, client: Node, peer: Node, span: Span, parent: Option<Parent> },
    /// A replica has asked another for its outputs.
    Subscribed { reader: ReplicaId, serial: u32, source: ReplicaId },
    /// A spec has told a replica to read another on the same peer.
    Paired { reader: ReplicaId, serial: u32, source: ReplicaId },
    /// A marker has arrived. To a client it says that the source in the spec with this `serial` has confirmed the inputs before `end`.
    Confirmed { reader: ReplicaId, to: Node, serial: u32, end: u32 },
    /// A client has been told, in answer to the spec with this `serial`, that a replica has no inputs from `end` on.
    Held { reader: ReplicaId, from: Node, serial: u32, end: u32 },
    /// A replica's peer has been given inputs for it.
    Fed { reader: ReplicaId, from: Node, serial: u32, positions: Range<u32> },
    /// A client has been given a replica's outputs.
    Copied { source: ReplicaId, from: Node, positions: Range<u32> },
    /// And its receipts. A machine whose disk has been wiped gives those as another peer.
    Receipted { source: ReplicaId, from: Identity, positions: Range<u32> },
}

impl Footstep {
    /// That of a message which is being sent. `session` finds the run's number for a replica's session, on a client.
    pub fn of_sent(
        from: Node,
        to: Node,
        message: &Message,
        session: impl FnOnce(ReplicaId) -> Option<Session>,
    ) -> Option<Footstep> {
        match message {
            Message::Spec(spec) => spec.open.and_then(|open| {
                let (id, span, parent) = (spec.id, open.span, open.parent);
                Some(Footstep::Opened { session: session(id)?, id, client: from, peer: to, span, parent })
            }),
            Message::Subscribe(it) if it.boundary > 0 => Some(Footstep::Subscribed {
                reader: it.reader,
                serial: it.subscription.serial,
                source: it.source,
            }),
            _ => None,
        }
    }

    /// That of a message which is being taken in.
    pub fn of_received(sender: Identity, to: Node, message: &Message) -> Option<Footstep> {
        let from = sender.node;
        match *message {
            Message::Inputs { to: reader, serial, ref rows, .. } if rows.count() > 0 => {
                Some(Footstep::Fed { reader, from, serial, positions: rows.start..rows.end() })
            }
            Message::Inputs { to: reader, serial, ref rows, .. } => {
                Some(Footstep::Confirmed { reader, to, serial, end: rows.start })
            }
            Message::Spec(ref spec) => {
                let source = spec.source.as_ref().filter(|it| Identity::of(&it.contact.id).node == to)?;
                Some(Footstep::Paired { reader: spec.id, serial: spec.serial, source: source.id })
            }
            Message::Status(ref it) => Some(Footstep::Held {
                reader: it.id,
                from,
                serial: it.serial,
                end: it.received.saturating_add(it.drafted.into()),
            }),
            Message::Outputs { from: source, ref rows, .. } if rows.count() > 0 => {
                Some(Footstep::Copied { source, from, positions: rows.start..rows.end() })
            }
            Message::Receipts { id: source, start, ref hashes, .. } => {
                let positions = start..start.saturating_add(hashes.len() as u32);
                Some(Footstep::Receipted { source, from: sender, positions })
            }
            _ => None,
        }
    }
}

/// The footsteps of all open sessions.
#[derive(Default)]
pub(super) struct Trails {
    replicas: FxHashMap<ReplicaId, Replica>,
    sessions: FxHashMap<Session, Trail>,
    /// Those that peers have made in this window. No client can know of them yet.
    newest: Vec<Footstep>,
}

#[derive(Default)]
struct Trail {
    replicas: Vec<ReplicaId>,
    /// The route and the witness that its user was last shown.
    shown: [Vec<(Node, Span)>; 2],
    /// The blocks that its user knows to need no witness.
    unverified: Vec<Span>,
    /// Only its first stray token is told of.
    has_strayed: bool,
}

struct Replica {
    client: Node,
    peer: Node,
    span: Span,
    parent: Option<Parent>,
    /// Each subscription's serial, and whose outputs it asked for.
    subscriptions: SmallVec<[(u32, ReplicaId); 1]>,
    /// The inputs that it has had from each replica, and from its client (`None`).
    fed: SmallVec<[(Option<ReplicaId>, Positions); 1]>,
    /// The replicas on its own peer that it has been told to read, in order.
    neighbours: Vec<Neighbour>,
    /// The outputs that have reached its client.
    copied: Positions,
    /// The receipts that have, and how often its peer's disk had been wiped.
    receipted: Positions,
    disk: u32,
}

struct Neighbour {
    id: ReplicaId,
    /// Of the first spec that named it.
    serial: u32,
    /// Its peer says that it has confirmed the rows before this one.
    confirmed: u32,
}

impl Trails {
    /// Takes the footsteps of one node in the order in which it made them.
    pub fn note(&mut self, footstep: Footstep) {
        match footstep {
            Footstep::Opened { session, id, client, peer, span, parent } => {
                self.replicas.entry(id).or_insert_with(|| {
                    self.sessions.entry(session).or_default().replicas.push(id);
                    let (subscriptions, fed, neighbours, copied, receipted, disk) = Default::default();
                    Replica {
                        client,
                        peer,
                        span,
                        parent,
                        subscriptions,
                        fed,
                        neighbours,
                        copied,
                        receipted,
                        disk,
                    }
                });
            }
            Footstep::Copied { source, from, positions } => {
                if let Some(replica) = self.replicas.get_mut(&source).filter(|it| it.peer == from) {
                    replica.copied.add(positions);
                }
            }
            Footstep::Receipted { source, from, positions } => {
                if let Some(replica) = self.replicas.get_mut(&source).filter(|it| it.peer == from.node) {
                    replica.receipted.add(positions);
                    replica.disk = from.disk;
                }
            }
            Footstep::Confirmed { reader, to, serial, end } => {
                let reader = self.replicas.get_mut(&reader).filter(|it| it.client == to);
                if let Some(source) =
                    reader.and_then(|it| it.neighbours.iter_mut().rfind(|it| it.serial <= serial))
                {
                    source.confirmed = source.confirmed.max(end);
                }
            }
            Footstep::Held { reader, from, serial, end } => {
                if let Some(reader) = self.replicas.get_mut(&reader).filter(|it| it.peer == from) {
                    reader.forget_untaken(serial, end);
                }
            }
            Footstep::Subscribed { .. } | Footstep::Paired { .. } | Footstep::Fed { .. } => {
                self.newest.push(footstep)
            }
        }
    }

    /// Lets the footsteps that peers have made in this window count from now on.
    pub fn end_window(&mut self) {
        for footstep in self.newest.drain(..) {
            match footstep {
                Footstep::Subscribed { reader, serial, source } => {
                    if let Some(reader) = self.replicas.get_mut(&reader)
                        && reader.subscriptions.last() != Some(&(serial, source))
                    {
                        reader.subscriptions.push((serial, source));
                    }
                }
                Footstep::Paired { reader, serial, source } => {
                    if let Some(reader) = self.replicas.get_mut(&reader).filter(|it| it.span.start > 0) {
                        reader.pair(source, serial);
                    }
                }
                Footstep::Fed { reader, from, serial, positions } => {
                    if let Some(reader) = self.replicas.get_mut(&reader).filter(|it| it.span.start > 0) {
                        reader.feed(from, serial, positions);
                    }
                }
                _ => unreachable!("clients make these"),
            }
        }
    }

    /// A session's user is shown a route, or its witness.
    pub fn show(&mut self, session: Session, is_witness: bool, chain: &[(NodeId, Span)]) {
        let chain = chain.iter().map(|(id, span)| (Identity::of(id).node, *span));
        self.sessions.entry(session).or_default().shown[usize::from(is_witness)] = chain.collect();
    }

    /// A session's user is told that these blocks are unverified.
    pub fn excuse(&mut self, session: Session, blocks: &[Span]) {
        self.sessions.entry(session).or_default().unverified = blocks.to_vec();
    }

    /// A session's user is given the token that follows `position`. If it is the first that has not come through the chains that
    /// are shown, this returns one that it did come through, which is empty if there is none.
    pub fn deliver(&mut self, session: Session, position: u32) -> Option<Vec<(Node, Span)>> {
        let trail = self.sessions.entry(session).or_default();
        let row = Row { all: &self.replicas, own: &trail.replicas, position };
        let [route, witness] = &trail.shown;
        let is_witnessed = !witness.is_empty() || !trail.unverified.is_empty();
        let mut shown = std::iter::once(route).chain(is_witnessed.then_some(witness));
        let is_true = |chain: &Vec<_>| match std::ptr::eq(chain, witness) {
            true => row.is_witnessed(route, witness, &trail.unverified),
            false => row.onwards().any(|it| it.has_passed(chain)),
        };
        let untrue = shown.find(|chain| !trail.has_strayed && !is_true(chain))?;
        trail.has_strayed = true;
        Some(row.way_like(untrue))
    }

    /// A session has ended.
    pub fn forget(&mut self, session: Session) {
        for id in self.sessions.remove(&session).into_iter().flat_map(|trail| trail.replicas) {
            self.replicas.remove(&id);
        }
    }
}

impl Replica {
    /// What its earlier sources still send is dropped from now on.
    fn pair(&mut self, id: ReplicaId, serial: u32) {
        self.subscriptions.clear();
        if self.neighbours.last().is_none_or(|last| last.id != id) {
            self.neighbours.push(Neighbour { id, serial, confirmed: 0 });
        }
    }

    /// Rows that are offered are not always taken. Those that it lacks will not be its parent's, nor an earlier source's if it reads a
    /// neighbour now.
    fn forget_untaken(&mut self, serial: u32, end: u32) {
        if let Some(parent) = &mut self.parent {
            parent.positions = parent.positions.min(end);
        }
        if self.subscriptions.is_empty() && self.neighbours.last().is_some_and(|it| it.serial <= serial) {
            self.fed.iter_mut().filter(|it| it.0.is_some()).for_each(|it| it.1.truncate(end));
        }
    }

    fn feed(&mut self, from: Node, serial: u32, positions: Range<u32>) {
        let source = match self.subscriptions.iter().rfind(|it| it.0 == serial) {
            _ if from == self.client => None,
            Some(&(_, source)) => Some(source),
            None => return,
        };
        match self.fed.iter_mut().rfind(|it| it.0 == source) {
            Some((_, had)) => had.add(positions),
            None => self.fed.push((source, Positions(SmallVec::from_buf([positions])))),
        }
    }
}

/// One position of one session.
struct Row<'a> {
    all: &'a FxHashMap<ReplicaId, Replica>,
    /// The session's replicas.
    own: &'a [ReplicaId],
    position: u32,
}

impl<'a> Row<'a> {
    /// Itself, and the later ones that have reached the client.
    fn onwards(&self) -> impl Iterator<Item = Row<'a>> {
        let rows = (self.position..).map(|position| Row { position, ..*self });
        rows.take_while(|row| row.position == self.position || row.copiers().next().is_some())
    }

    fn has_passed(&self, chain: &[(Node, Span)]) -> bool {
        self.copiers().any(|last| self.leads_to(chain, last))
    }

    /// Whether the `witnesses` of a `route` exist, and each block of it has been confirmed, but for the `unverified`.
    fn is_witnessed(&self, route: &[(Node, Span)], witnesses: &[(Node, Span)], unverified: &[Span]) -> bool {
        let own = || self.own.iter().map(|id| &self.all[id]);
        let receipts =
            SmallVec::<[_; 32]>::from_iter(own().filter(|it| it.receipted.contains(self.position)));
        let has_two = |block| {
            let mut peers = receipts.iter().filter(|it| it.span.contains(block)).map(|it| (it.peer, it.disk));
            peers.next().is_some_and(|first| peers.any(|other| other != first))
        };
        let is_asked = |&witness: &(Node, Span)| {
            receipts.iter().copied().chain(own()).any(|it| (it.peer, it.span) == witness)
        };
        let mut blocks = route.iter().flat_map(|hop| hop.1.blocks());
        witnesses.iter().all(is_asked)
            && blocks.all(|block| has_two(block) || unverified.iter().any(|it| it.contains(block)))
    }

    /// Whether it has come through `chain`, of which `last` is the last hop.
    fn leads_to(&self, chain: &[(Node, Span)], last: &'a Replica) -> bool {
        chain.split_last().is_some_and(|(&hop, before)| {
            hop == (last.peer, last.span)
                && (before.is_empty() || self.feeders(last).iter().any(|it| self.leads_to(before, it)))
        })
    }

    /// A way that it did take, which keeps to `chain` where it can.
    fn way_like(&self, chain: &[(Node, Span)]) -> Vec<(Node, Span)> {
        let likeness = |it: &&Replica| (it.span.end, chain.contains(&(it.peer, it.span)));
        let last = self.copiers().max_by_key(likeness);
        let hops = std::iter::successors(last, |&hop| self.feeders(hop).into_iter().max_by_key(likeness));
        let mut way: Vec<_> = hops.map(|hop| (hop.peer, hop.span)).collect();
        way.reverse();
        way
    }

    /// The replicas that have sent it to the client.
    fn copiers(&self) -> impl Iterator<Item = &'a Replica> {
        let all = self.all;
        self.own.iter().rev().map(move |id| &all[id]).filter(|it| it.copied.contains(self.position))
    }

    /// The replicas that `reader` has had it from: straight, by way of the client, in the KV cache that it began with, or within its peer.
    fn feeders(&self, reader: &'a Replica) -> SmallVec<[&'a Replica; 2]> {
        let mut feeders = SmallVec::new();
        for (source, _) in reader.fed.iter().filter(|(_, had)| had.contains(self.position)) {
            match source {
                Some(source) => feeders.extend(self.all.get(source)),
                None => feeders.extend(self.copiers().filter(|it| it.span.end == reader.span.start)),
            }
        }
        let parent = reader.parent.filter(|parent| self.position < parent.positions);
        if let Some(parent) = parent.and_then(|parent| self.all.get(&parent.id)) {
            feeders.extend(self.feeders(parent));
        }
        let is_only_way = feeders.is_empty();
        let neighbours = reader.neighbours.iter().filter(|it| is_only_way || self.position < it.confirmed);
        feeders.extend(neighbours.filter_map(|it| self.all.get(&it.id)));
        feeders
    }
}

/// A set of them. A stream that loses nothing is one range.
#[derive(Default)]
struct Positions(SmallVec<[Range<u32>; 1]>);

impl Positions {
    fn add(&mut self, new: Range<u32>) {
        match self.0.last_mut() {
            Some(last) if new.start <= last.end && last.start <= new.end => {
                *last = last.start.min(new.start)..last.end.max(new.end);
            }
            _ => self.0.push(new),
        }
    }

    fn truncate(&mut self, end: u32) {
        self.0.iter_mut().for_each(|range| range.end = range.end.min(end));
    }

    fn contains(&self, position: u32) -> bool {
        self.0.iter().rev().any(|range| range.contains(&position))
    }
}

#[cfg(test)]
mod tests {
    use relay_protocol::SessionId;

    use super::*;

    const SESSION: Session = Session(0);
    const CLIENT: Node = Node(0);
    const FRONT: Span = Span::new(0, 4);
    const BACK: Span = Span::new(4, 8);

    fn id(epoch: u32) -> ReplicaId {
        ReplicaId { session: SessionId(1), epoch, nonce: 0 }
    }

    /// Replica 2 is offered ten rows that came from replica 1, on another peer. Then it reads replica 3 on its own peer, and says
    /// that it has `held` so many. Whether row 9 has come through replica 3.
    fn is_the_neighbour_s(is_inherited: bool, held: u32) -> bool {
        let (far, near, mut trails) = (Node(1), Node(2), Trails::default());
        let open = |epoch, peer, span, parent| Footstep::Opened {
            session: SESSION,
            id: id(epoch),
            client: CLIENT,
            peer,
            span,
            parent,
        };
        let (first_reader, parent) = if is_inherited {
            (id(4), Some(Parent { id: id(4), positions: 10, is_kept: false }))
        } else {
            (id(2), None)
        };
        for footstep in [
            open(1, far, FRONT, None),
            open(4, near, BACK, None),
            open(2, near, BACK, parent),
            open(3, near, FRONT, None),
            Footstep::Subscribed { reader: first_reader, serial: 1, source: id(1) },
            Footstep::Fed { reader: first_reader, from: far, serial: 1, positions: 0..10 },
            Footstep::Paired { reader: id(2), serial: 2, source: id(3) },
            Footstep::Held { reader: id(2), from: near, serial: 2, end: held },
            Footstep::Copied { source: id(2), from: near, positions: 9..10 },
        ] {
            trails.note(footstep);
            trails.end_window();
        }
        let row = Row { all: &trails.replicas, own: &trails.sessions[&SESSION].replicas, position: 9 };
        row.has_passed(&[(near, FRONT), (near, BACK)])
    }

    #[test]
    fn a_token_is_witnessed_only_if_two_peers_have_sent_receipts_for_each_block() {
        let (hop, front, back) = ((Node(1), Span::new(0, 8)), (Node(2), FRONT), (Node(3), BACK));
        let mut trails = Trails::default();
        for (epoch, ((peer, span), end)) in (1..).zip([(hop, 10), (front, 10), (back, 9)]) {
            trails.note(Footstep::Opened {
                session: SESSION,
                id: id(epoch),
                client: CLIENT,
                peer,
                span,
                parent: None,
            });
            trails.note(Footstep::Receipted {
                source: id(epoch),
                from: Identity { node: peer, disk: 0 },
                positions: 0..end,
            });
        }
        let is_witnessed = |position, witnesses: [_; 2]| {
            let row = Row { all: &trails.replicas, own: &trails.sessions[&SESSION].replicas, position };
            row.is_witnessed(&[hop], &witnesses, &[])
        };
        assert!(is_witnessed(8, [front, back]) && !is_witnessed(9, [front, back]));
        assert!(!is_witnessed(8, [front, (Node(4), BACK)]), "nobody asked that one");
    }

    #[test]
    fn a_row_is_an_earlier_source_s_only_if_it_was_taken_from_that() {
        for is_inherited in [false, true] {
            assert_eq!([9, 10].map(|held| is_the_neighbour_s(is_inherited, held)), [true, false]);
        }
    }
}
