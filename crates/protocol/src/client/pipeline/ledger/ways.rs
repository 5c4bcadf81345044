//! The one rule by which receipts confirm a position, as a pure function.
//!
//! A receipt is a peer's word that some blocks turn the inputs with one running hash into the outputs with another. A *way* is a series of
//! receipts from the client's tokens, each beginning with the hash that the last ends in. A hash is *settled* if no peer lies on every
//! way to it. One liar then leaves a way of honest peers, and so the hash is true. Roles, routes and history have no part in that.

use smallvec::SmallVec;

use crate::{NodeId, RunningHash, Span};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Receipt {
    pub peer: NodeId,
    pub span: Span,
    pub input: RunningHash,
    pub output: RunningHash,
    pub trust: Trust,
}

/// Whether a receipt needs another peer's beside it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Trust {
    None,
    /// It is a sole holder's, which the user has been told of. It needs none, and outvotes nobody.
    Sole,
    /// A token that independent peers confirmed has come this way.
    Proven,
}

/// The running hash of the rows at a boundary, up to and including some position.
pub(in crate::client) type Point = (u16, RunningHash);

#[derive(Clone, Debug, PartialEq)]
pub(in crate::client) enum Verdict {
    /// Receipts are lacking.
    Open,
    Confirmed,
    /// These `peers` have made different outputs of the same inputs to `blocks`, and a further holder must decide.
    Split {
        blocks: Span,
        peers: Vec<NodeId>,
    },
    /// These `peers` of a split lie on every way to a hash that independent ways contradict. One of them has lied.
    Outvoted {
        blocks: Span,
        peers: Vec<NodeId>,
    },
    /// A replica, or else the client, has had other rows at a `boundary` than the settled ones. It lies, or its source did.
    Misfed {
        boundary: u16,
        reader: Option<(NodeId, Span)>,
    },
}

/// Judges one position's `receipts`, which are in the order of their first blocks. The client has the hash of its `tokens`, and those of
/// the `rows` that it would deliver, if it has any yet.
pub(super) fn judge(receipts: &[Receipt], tokens: RunningHash, rows: &[Point]) -> Verdict {
    let ways = Ways::new(receipts, tokens, |it| it.trust != Trust::None);
    let misfed = receipts.iter().find(|it| ways.contradicts((it.span.start, it.input)));
    let fork = ways.forks().min();
    if let Some(it) = misfed.filter(|it| fork.is_none_or(|fork| it.span.start < fork)) {
        return Verdict::Misfed { boundary: it.span.start, reader: Some((it.peer, it.span)) };
    }
    if let Some(fork) = fork {
        return decide(&ways.linked(receipts), tokens, fork);
    }
    match rows.iter().find(|&&row| ways.contradicts(row)) {
        Some(&(boundary, _)) => Verdict::Misfed { boundary, reader: None },
        None if !rows.is_empty() && rows.iter().all(|&row| ways.is_settled(row)) => Verdict::Confirmed,
        None => Verdict::Open,
    }
}

/// What comes of `linked` receipts whose ways first differ at the boundary `fork`.
fn decide(linked: &[Receipt], tokens: RunningHash, fork: u16) -> Verdict {
    let ends = Vec::from_iter(linked.iter().filter(|it| it.span.end == fork).map(|it| (fork, it.output)));
    let leading = leading_to(linked, ends);
    let before = || leading.iter().map(|&index| &linked[index]);
    let is_passed_over = |boundary| before().any(|it| it.span.start < boundary && boundary < it.span.end);
    let start = (0..fork).rev().find(|&boundary| !is_passed_over(boundary)).expect("nothing begins before 0");
    let blocks = Span::new(start, fork);
    let mut peers = Vec::from_iter(before().filter(|it| blocks.covers(it.span)).map(|it| it.peer));
    peers.sort_unstable();
    peers.dedup();

    let is_alone =
        |it: &Receipt| linked.iter().all(|other| other.peer == it.peer || !other.span.overlaps(it.span));
    let ways =
        Ways::new(linked, tokens, |it| it.trust == Trust::Proven || it.trust == Trust::Sole && is_alone(it));
    // A further holder may end elsewhere than those that differ, and then decides further on.
    let outvoted =
        ways.0.iter().filter(|it| ways.contradicts(it.point)).map(|lost| {
            Vec::from_iter(peers.iter().copied().filter(|peer| lost.on_every_way.contains(&peer)))
        });
    match outvoted.filter(|it| !it.is_empty()).min_by_key(Vec::len) {
        Some(peers) => Verdict::Outvoted { blocks, peers },
        None => Verdict::Split { blocks, peers },
    }
}

/// The indices of the `receipts` from which others go on to one of these `ends`.
pub(super) fn leading_to(receipts: &[Receipt], mut ends: Vec<Point>) -> Vec<usize> {
    let mut leading = Vec::new();
    for (index, it) in receipts.iter().enumerate().rev() {
        if ends.contains(&(it.span.end, it.output)) {
            ends.push((it.span.start, it.input));
            leading.push(index);
        }
    }
    leading
}

/// Each hash that some way leads to.
pub(super) struct Ways<'a>(SmallVec<[Reached<'a>; 16]>);

struct Reached<'a> {
    point: Point,
    on_every_way: SmallVec<[&'a NodeId; 4]>,
}

impl<'a> Ways<'a> {
    /// A receipt that `is_trusted` counts as nobody's.
    pub fn new(
        receipts: &'a [Receipt],
        tokens: RunningHash,
        is_trusted: impl Fn(&Receipt) -> bool,
    ) -> Ways<'a> {
        let mut ways = Ways(SmallVec::new());
        ways.0.push(Reached { point: (0, tokens), on_every_way: SmallVec::new() });
        for receipt in receipts {
            let Some(before) = ways.get((receipt.span.start, receipt.input)) else { continue };
            let (point, mut peers) = ((receipt.span.end, receipt.output), before.on_every_way.clone());
            peers.extend((!is_trusted(receipt)).then_some(&receipt.peer));
            match ways.0.iter_mut().rfind(|it| it.point == point) {
                Some(reached) => reached.on_every_way.retain(|peer| peers.contains(peer)),
                None => ways.0.push(Reached { point, on_every_way: peers }),
            }
        }
        ways
    }

    pub fn lead_to(&self, point: Point) -> bool {
        self.get(point).is_some()
    }

    fn linked(&self, receipts: &[Receipt]) -> Vec<Receipt> {
        receipts.iter().copied().filter(|it| self.lead_to((it.span.start, it.input))).collect()
    }

    fn get(&self, point: Point) -> Option<&Reached<'a>> {
        self.0.iter().rfind(|it| it.point == point)
    }

    fn is_settled(&self, point: Point) -> bool {
        self.get(point).is_some_and(|it| it.on_every_way.is_empty())
    }

    /// Whether another hash is settled at that boundary, and this one is not.
    fn contradicts(&self, point: Point) -> bool {
        let is_rival = |it: &Reached<'_>| it.point.0 == point.0 && it.on_every_way.is_empty();
        !self.is_settled(point) && self.0.iter().any(is_rival)
    }

    /// The boundaries that are reached with several hashes.
    fn forks(&self) -> impl Iterator<Item = u16> {
        let boundaries = || self.0.iter().map(|it| it.point.0);
        boundaries()
            .enumerate()
            .filter(move |&(index, at)| boundaries().take(index).any(|it| it == at))
            .map(|it| it.1)
    }
}
