//! Peers that compute their sessions' steps honestly and pass every test, but lie in what prepares a repair.

use std::collections::BTreeMap;
use std::str::FromStr;

use relay_model::ModelInfo;
use relay_protocol::{Class, Message, ReplicaId, ReplicaSpec, Request, Role, Rows, RunningHash};

use super::ambush::Ambushes;
use super::world::pick;
use crate::link::Nanos;
use crate::sim::{Mischief, Tap};
use crate::world::Node;
use crate::world::draw::{Draws, Key};

/// What such peers lie about.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Forgery {
    /// The rows that are read from their taps.
    Taps,
    /// The outputs that they send to standbys, and how much their own standbys have.
    Copies,
    /// The silence of their neighbours.
    Alarms,
    /// Their rows, to each reader differently, and their receipts. Only one peer does that: see `deceiver.rs`.
    Receipts,
}

impl Forgery {
    const ALL: [Forgery; 4] = [Forgery::Taps, Forgery::Copies, Forgery::Alarms, Forgery::Receipts];

    pub(super) fn name(self) -> &'static str {
        match self {
            Forgery::Taps => "taps",
            Forgery::Copies => "copies",
            Forgery::Alarms => "alarms",
            Forgery::Receipts => "receipts",
        }
    }
}

impl FromStr for Forgery {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Forgery, &'static str> {
        Forgery::ALL.into_iter().find(|it| it.name() == text).ok_or("write taps, copies, alarms or receipts")
    }
}

/// Ambushes, and a share of the peers that forge.
pub(super) struct Forgers {
    ambushes: Ambushes,
    forgery: Forgery,
    model: ModelInfo,
    key: Key,
    draws: Draws,
    share: f64,
    /// How many of the messages that could be false are.
    rate: f64,
    /// The latest spec of each of their replicas, with the first one's `open`.
    specs: BTreeMap<ReplicaId, ReplicaSpec>,
    /// By source and reader.
    streams: BTreeMap<(Node, ReplicaId), Stream>,
    lies: u32,
}

struct Stream {
    boundary: u16,
    /// False rows are to be had only from a tap, or while the reader is a standby.
    may_lie: bool,
    /// The running hash that the reader has been told before each position.
    hashes: BTreeMap<u32, RunningHash>,
    has_lied: bool,
}

impl Forgers {
    pub fn draw(ambushes: Ambushes, forgery: Forgery, model: ModelInfo, key: Key) -> Forgers {
        let mut draws = key.draws();
        let (share, rate) = (pick(&mut draws, &[0.2, 0.5, 1.0]), pick(&mut draws, &[0.05, 0.3, 1.0]));
        let (specs, streams) = Default::default();
        Forgers { ambushes, forgery, model, key, draws, share, rate, specs, streams, lies: 0 }
    }

    fn is_forger(&self, node: Node) -> bool {
        self.key.child("peer", node.0.into()).draws().unit() <= self.share
    }

    /// Notes what a forger is told.
    fn overhear(&mut self, forger: Node, message: &Message) {
        match message {
            Message::Spec(spec) => {
                let open = spec.open.or_else(|| self.specs.get(&spec.id)?.open);
                self.specs.insert(spec.id, ReplicaSpec { open, ..(**spec).clone() });
            }
            Message::Subscribe(it) if it.boundary > 0 => {
                let is_tap = self.specs.get(&it.source).and_then(|spec| spec.open?.tap) == Some(it.boundary);
                let new = Stream {
                    boundary: it.boundary,
                    may_lie: false,
                    hashes: BTreeMap::new(),
                    has_lied: false,
                };
                self.streams.entry((forger, it.reader)).or_insert(new).may_lie = match self.forgery {
                    Forgery::Taps => is_tap,
                    Forgery::Copies => !is_tap && it.subscription.class == Class::Background,
                    Forgery::Alarms | Forgery::Receipts => false,
                };
            }
            _ => {}
        }
    }

    /// Keeps the running hash in step with its lies, so that the reader has no reason to doubt them.
    fn forge_rows(&mut self, stream: (Node, ReplicaId), rows: &mut Rows, wants_to_lie: bool) {
        let Some(stream) = self.streams.get_mut(&stream) else { return };
        let before = stream.hashes.get(&rows.start).copied();
        if before.is_some() || rows.start == 0 {
            if wants_to_lie && stream.may_lie {
                // Each lie is unlike any other, since two peers that tell the same one do defeat verification.
                (self.lies, stream.has_lied) = (self.lies + 1, true);
                rows.values[0] = f32::from_bits(rows.values[0].to_bits() ^ self.lies);
            }
            if stream.has_lied {
                rows.hash = rows.hash_after(&self.model, stream.boundary, before).expect("there are rows");
            }
        }
        stream.hashes.insert(rows.end(), rows.hash);
    }
}

impl Tap for Forgers {
    fn request(&mut self, request: &mut Request) {
        self.ambushes.request(request);
    }

    fn send(&mut self, from: Node, to: Node, message: &Message) -> Option<(Nanos, Mischief)> {
        if self.is_forger(to) {
            self.overhear(to, message);
        }
        self.ambushes.send(from, to, message)
    }

    fn forge(&mut self, from: Node, message: &mut Message) -> Option<Message> {
        if !self.is_forger(from) {
            return None;
        }
        let wants_to_lie = self.draws.unit() <= self.rate;
        let id = match message {
            Message::Inputs { to, rows, .. } if rows.count() > 0 => {
                self.forge_rows((from, *to), rows, wants_to_lie);
                return None;
            }
            Message::Status(status) => status.id,
            Message::Outputs { from: id, .. } => *id,
            _ => return None,
        };
        let spec = self.specs.get(&id).filter(|_| wants_to_lie)?;
        match (self.forgery, message) {
            (Forgery::Copies, Message::Status(status)) if spec.role == Role::Standby => {
                (status.received, status.computed) = (spec.demand.length, spec.demand.length);
                None
            }
            (Forgery::Alarms, _) => Some(Message::Alarm { id, silent: spec.source.as_ref()?.contact.id }),
            _ => None,
        }
    }
}
