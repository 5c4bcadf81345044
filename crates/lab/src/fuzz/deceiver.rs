//! One peer that lies to a verified session as well as it can. It passes every test, and overhears all that is sent in the swarm.
//!
//! It gives each reader true rows, false ones that agree with those of other readers, or false ones of its own, and keeps their running
//! hashes in step. Its ring picks wrong tokens. Its receipts are true, missing, or name any hash that has been seen at their boundaries.

use std::collections::BTreeMap;

use relay_model::ModelInfo;
use relay_protocol::{Message, Open, ReplicaId, Request, Rows, RunningHash, SessionId};

use super::ambush::Ambushes;
use super::world::pick;
use crate::link::Nanos;
use crate::sim::{Mischief, Tap};
use crate::world::Node;
use crate::world::draw::Draws;

/// What it remembers of the hashes that it has overheard. Beyond that it starts again.
const MOST_HEARD: usize = 1 << 16;

/// Ambushes, and the deceiver.
pub(super) struct Deceiver {
    ambushes: Ambushes,
    model: ModelInfo,
    draws: Draws,
    /// It is the peer that is asked for a replica when this has been counted down, so a popular one is likelier.
    openings_left: u32,
    node: Option<Node>,
    /// The share of its replicas that lie.
    share: f64,
    /// Every replica's, and its client.
    opened: BTreeMap<ReplicaId, (Open, Node)>,
    plots: BTreeMap<ReplicaId, Plot>,
    /// By reader, or else by the replica whose client reads it.
    streams: BTreeMap<Reader, Stream>,
    /// By client, session, boundary and position.
    heard: BTreeMap<(Node, SessionId, u16, u32), Vec<RunningHash>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reader {
    Replica(ReplicaId),
    ClientOf(ReplicaId),
}

/// What one of its replicas does.
#[derive(Clone, Copy)]
struct Plot {
    /// It is honest before this position.
    from: u32,
    /// The share of its readers that get false rows.
    deceived: f64,
    /// They all get the same ones.
    has_one_story: bool,
    receipts: Receipts,
}

#[derive(Clone, Copy)]
enum Receipts {
    True,
    Missing,
    /// The share of them whose input is another hash, and the same of their outputs.
    Forged([f64; 2]),
}

struct Stream {
    source: ReplicaId,
    boundary: u16,
    /// The bits that are changed in each row, if any.
    salt: u32,
    /// The running hash that the reader has been told before each position.
    hashes: BTreeMap<u32, RunningHash>,
}

impl Deceiver {
    pub fn draw(ambushes: Ambushes, model: ModelInfo, mut draws: Draws) -> Deceiver {
        let (openings_left, share) = (draws.whole([1, 12]), pick(&mut draws, &[0.1, 0.4, 1.0]));
        let (opened, plots, streams, heard) = Default::default();
        Deceiver { ambushes, model, draws, openings_left, node: None, share, opened, plots, streams, heard }
    }

    fn overhear(&mut self, from: Node, to: Node, message: &Message) {
        match message {
            Message::Spec(spec) if let Some(open) = spec.open => {
                self.opened.insert(spec.id, (open, from));
                self.openings_left = self.openings_left.saturating_sub(1);
                self.node = self.node.or((self.openings_left == 0).then_some(to));
                if self.node == Some(to) && !self.plots.contains_key(&spec.id) {
                    let plot = self.plot(spec.demand.length);
                    self.plots.insert(spec.id, plot);
                    self.add_stream(spec.id, Reader::ClientOf(spec.id), open.span.end);
                }
            }
            Message::Subscribe(it) if self.node == Some(to) => {
                self.add_stream(it.source, Reader::Replica(it.reader), it.boundary)
            }
            Message::Receipts { id, start, hashes, .. } if let Some(&(open, _)) = self.opened.get(id) => {
                for (position, &[input, output]) in (*start..).zip(hashes) {
                    self.hear(*id, open.span.start, position, input);
                    self.hear(*id, open.span.end, position, output);
                }
            }
            _ => {}
        }
    }

    fn plot(&mut self, length: u32) -> Plot {
        let draws = &mut self.draws;
        let from = pick(draws, &[0, length, length + 3, length + 20]);
        let forged =
            Receipts::Forged([pick(draws, &[0.0, 0.0, 0.3, 1.0]), pick(draws, &[0.0, 0.3, 1.0, 1.0])]);
        Plot {
            from: if draws.unit() <= self.share { from } else { u32::MAX },
            deceived: pick(draws, &[0.0, 0.5, 1.0, 1.0]),
            has_one_story: draws.unit() < 0.7,
            receipts: pick(
                draws,
                &[Receipts::True, Receipts::True, Receipts::Missing, forged, forged, forged],
            ),
        }
    }

    fn add_stream(&mut self, source: ReplicaId, reader: Reader, boundary: u16) {
        let is_known = self.streams.get(&reader).is_some_and(|it| it.source == source);
        let Some(plot) = self.plots.get(&source).filter(|_| !is_known) else { return };
        let salt = if plot.has_one_story { 1 << 21 } else { self.draws.whole([1, 63]) << 15 };
        let salt = if self.draws.unit() <= plot.deceived { salt } else { 0 };
        self.streams.insert(reader, Stream { source, boundary, salt, hashes: BTreeMap::new() });
    }

    fn hear(&mut self, id: ReplicaId, boundary: u16, position: u32, hash: RunningHash) {
        if self.heard.len() >= MOST_HEARD {
            self.heard.clear();
        }
        let Some(&(_, client)) = self.opened.get(&id) else { return };
        let hashes = self.heard.entry((client, id.session, boundary, position)).or_default();
        hashes.extend((!hashes.contains(&hash)).then_some(hash));
    }

    fn forge_rows(&mut self, reader: Reader, rows: &mut Rows) {
        let Some(Stream { source, boundary, salt, hashes }) = self.streams.get_mut(&reader) else { return };
        let (source, boundary, from) = (*source, *boundary, self.plots[source].from);
        let is_first = rows.start
            == if reader == Reader::ClientOf(source) { self.opened[&source].0.outputs_from } else { 0 };
        let before =
            hashes.get(&rows.start).copied().or(is_first.then(|| RunningHash::first(&self.model, boundary)));
        let Some(mut hash) = before.filter(|_| *salt != 0 && rows.end() > from) else {
            hashes.insert(rows.end(), rows.hash);
            return;
        };
        let (width, mut told) = (rows.values.len() / rows.prefixes.len(), Vec::new());
        for (position, (prefix, row)) in
            (rows.start..).zip(rows.prefixes.iter_mut().zip(rows.values.chunks_mut(width)))
        {
            match boundary {
                _ if position < from => {}
                0 => row[0] = f32::from(row[0] == 0.0),
                _ => row[0] = f32::from_bits(row[0].to_bits() ^ *salt),
            }
            hash = hash.then(if boundary == 0 { RunningHash::ZERO } else { *prefix }, row);
            *prefix = if boundary == 0 { hash } else { *prefix };
            hashes.insert(position + 1, hash);
            told.push((position, hash));
        }
        rows.hash = hash;
        told.into_iter().for_each(|(position, hash)| self.hear(source, boundary, position, hash));
    }

    fn forge_receipts(&mut self, id: ReplicaId, start: u32, receipts: &mut Vec<[RunningHash; 2]>) {
        let Some((plot, &(open, client))) = self.plots.get(&id).zip(self.opened.get(&id)) else { return };
        let honest = plot.from.saturating_sub(start) as usize;
        match plot.receipts {
            Receipts::True => {}
            Receipts::Missing => receipts.truncate(honest),
            Receipts::Forged(shares) => {
                for (position, receipt) in (start..).zip(receipts).skip(honest) {
                    for ((hash, boundary), share) in
                        receipt.iter_mut().zip([open.span.start, open.span.end]).zip(shares)
                    {
                        let heard = self.heard.get(&(client, id.session, boundary, position));
                        let others =
                            Vec::from_iter(heard.into_iter().flatten().copied().filter(|it| it != hash));
                        if self.draws.unit() <= share {
                            *hash = if others.is_empty() {
                                RunningHash(!hash.0)
                            } else {
                                pick(&mut self.draws, &others)
                            };
                        }
                    }
                }
            }
        }
    }
}

impl Tap for Deceiver {
    fn request(&mut self, request: &mut Request) {
        self.ambushes.request(request);
    }

    fn send(&mut self, from: Node, to: Node, message: &Message) -> Option<(Nanos, Mischief)> {
        self.overhear(from, to, message);
        self.ambushes.send(from, to, message)
    }

    fn forge(&mut self, from: Node, message: &mut Message) -> Option<Message> {
        match message {
            _ if self.node != Some(from) => {}
            Message::Inputs { to, rows, .. } if rows.count() > 0 => {
                self.forge_rows(Reader::Replica(*to), rows)
            }
            Message::Outputs { from, rows, .. } if rows.count() > 0 => {
                self.forge_rows(Reader::ClientOf(*from), rows)
            }
            Message::Receipts { id, start, hashes, .. } => self.forge_receipts(*id, *start, hashes),
            _ => {}
        }
        None
    }
}
