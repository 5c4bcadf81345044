//! The receipts of a witnessed session, for the last position that its user has had and for those that wait. [`ways`] judges them.
//!
//! The last confirmed position is kept since a replica that joins answers for that one too. If it has the wrong history, no taking back
//! would cure it. And if a sole holder has made that position, the delivered tokens are in question.

#[cfg(test)]
mod tests;
mod ways;

use std::collections::VecDeque;

pub(in crate::client) use self::ways::{Point, Verdict};
use self::ways::{Receipt, Trust, Ways, leading_to};
use crate::client::sole_holders::SoleHolders;
use crate::routing::holes;
use crate::{Footprint, NodeId, RunningHash, Span};

/// Receipts for positions further ahead are dropped, and asked for again when they are due.
const MOST_POSITIONS: u32 = 96;
/// For each block, beyond which the earliest replica's receipts for a position are dropped.
const MOST_RECEIPTS: usize = 8;

pub(in crate::client) struct Ledger {
    blocks: u16,
    /// The first position that is not confirmed.
    next: u32,
    /// From there on.
    waiting: VecDeque<Sheet>,
    last: Option<Confirmed>,
}

/// One position's receipts.
#[derive(Default)]
struct Sheet {
    /// In the order of their first blocks.
    receipts: Vec<Receipt>,
    /// The replica that gave each.
    epochs: Vec<u32>,
    /// It has been judged as it stands, and nothing came of that.
    is_judged: bool,
}

struct Confirmed {
    sheet: Sheet,
    tokens: RunningHash,
    rows: Vec<Point>,
    /// The sole holders that nobody checked.
    rests_on: Vec<(NodeId, Span)>,
    /// Their receipts for those blocks, and for any wider ones.
    unchecked: Vec<Receipt>,
    /// One of those has been struck out, and no other holder has yet come to the same rows.
    is_shaken: bool,
}

impl Ledger {
    /// For a session whose first output is that of the position `first`, after so many `blocks`.
    pub fn new(blocks: u16, first: u32) -> Ledger {
        Ledger { blocks, next: first, waiting: VecDeque::new(), last: None }
    }

    /// The first position that it takes receipts for.
    pub fn first(&self) -> u32 {
        self.next - u32::from(self.last.is_some())
    }

    /// The position before which it does.
    pub fn end(&self) -> u32 {
        self.next.saturating_add(MOST_POSITIONS)
    }

    /// The hops that the delivered tokens have come through unchecked.
    pub fn rests_on(&self) -> &[(NodeId, Span)] {
        self.last.as_ref().map_or(&[], |it| &it.rests_on)
    }

    /// The peers whose word for the last confirmed position another has borne out.
    pub fn checked_peers(&self) -> impl Iterator<Item = NodeId> {
        let receipts = self.last.iter().flat_map(|it| &it.sheet.receipts);
        receipts.filter(|it| it.trust == Trust::Proven).map(|it| it.peer)
    }

    pub fn is_shaken(&self) -> bool {
        self.last.as_ref().is_some_and(|it| it.is_shaken)
    }

    /// Takes a replica's word for the `points` that a position has passed on it, in order. Its first word stands.
    pub fn add(&mut self, position: u32, peer: NodeId, epoch: u32, points: &[Point]) {
        let most = MOST_RECEIPTS * usize::from(self.blocks);
        let Some(sheet) = self.sheet_mut(position).filter(|it| !it.epochs.contains(&epoch)) else { return };
        for (&(start, input), &(end, output)) in points.iter().zip(&points[1..]) {
            sheet
                .add(epoch, Receipt { peer, span: Span::new(start, end), input, output, trust: Trust::None });
        }
        while sheet.receipts.len() > most {
            let earliest = sheet.epochs.iter().copied().min();
            sheet.retain(|epoch, _| Some(epoch) != earliest);
        }
    }

    /// Judges the next position against the client's own hashes: see [`ways::judge`].
    pub fn judge_next(&mut self, sole: &SoleHolders, tokens: RunningHash, rows: &[Point]) -> Verdict {
        let Some(sheet) = self.waiting.front_mut().filter(|it| !it.is_judged) else { return Verdict::Open };
        sheet.trust(sole, &[]);
        let verdict = ways::judge(&sheet.receipts, tokens, rows);
        sheet.is_judged = verdict == Verdict::Open && !rows.is_empty();
        verdict
    }

    /// Moves on from the next position, which has just been judged confirmed.
    pub fn confirm(&mut self, tokens: RunningHash, rows: &[Point]) {
        let sheet = self.waiting.pop_front().expect("it has receipts");
        self.last = Some(Confirmed::new(sheet, tokens, rows.to_vec()));
        self.next += 1;
    }

    /// Judges the last confirmed position again, if receipts have come or gone.
    pub fn judge_last(&mut self, sole: &SoleHolders) -> Verdict {
        let Some(last) = self.last.as_mut() else { return Verdict::Confirmed };
        let quiet = if last.is_shaken { Verdict::Open } else { Verdict::Confirmed };
        if last.sheet.is_judged {
            return quiet;
        }
        last.sheet.trust(sole, &last.rests_on);
        match ways::judge(&last.sheet.receipts, last.tokens, &last.rows) {
            Verdict::Confirmed => {
                *last = Confirmed::new(
                    std::mem::take(&mut last.sheet),
                    last.tokens,
                    std::mem::take(&mut last.rows),
                );
                Verdict::Confirmed
            }
            Verdict::Open => {
                last.sheet.is_judged = true;
                quiet
            }
            verdict => verdict,
        }
    }

    /// The blocks of a sole holder that the delivered tokens rest on, if another holder has contradicted it there.
    pub fn contested(&self) -> Option<Span> {
        let last = self.last.as_ref().filter(|it| !it.sheet.is_judged)?;
        match ways::judge(&last.sheet.receipts, last.tokens, &last.rows) {
            Verdict::Split { blocks, peers } | Verdict::Outvoted { blocks, peers } => last
                .rests_on
                .iter()
                .any(|hop| hop.1.overlaps(blocks) && peers.contains(&hop.0))
                .then_some(blocks),
            _ => None,
        }
    }

    /// The sole holders have changed, and so may a verdict.
    pub fn reconsider(&mut self) {
        self.sheets_mut().for_each(|sheet| sheet.is_judged = false);
    }

    /// Whether a peer has spoken for any position that is kept.
    pub fn names(&self, peer: NodeId) -> bool {
        let mut sheets = self.waiting.iter().chain(self.last.as_ref().map(|it| &it.sheet));
        sheets.any(|sheet| sheet.receipts.iter().any(|it| it.peer == peer))
    }

    /// Whether the last confirmed position has come through these blocks of a peer, and that has said nothing else of it since.
    pub fn vouches_for(&self, peer: NodeId, span: Span) -> bool {
        let Some(last) = &self.last else { return false };
        let mut own =
            last.sheet.receipts.iter().filter(|it| it.peer == peer && span.covers(it.span)).peekable();
        own.peek().is_some() && own.all(|it| last.has_used(it))
    }

    /// Whether a way leads to the inputs that a replica says it has had, at the first position that is kept.
    pub fn links(&self, peer: NodeId, span: Span, tokens: RunningHash) -> bool {
        let Some(sheet) = self.last.as_ref().map(|it| &it.sheet).or(self.waiting.front()) else {
            return false;
        };
        let ways = Ways::new(&sheet.receipts, tokens, |_| true);
        let mut own = sheet.receipts.iter().filter(|it| it.peer == peer && it.span.start == span.start);
        own.clone().next().is_some() && own.all(|it| ways.lead_to((span.start, it.input)))
    }

    /// The receipts for the next position that no way leads to, by peer and blocks, in order.
    pub fn loose_ends(&self, tokens: RunningHash) -> Vec<(NodeId, Span)> {
        let receipts = self.waiting.front().map_or(&[][..], |it| &it.receipts);
        let ways = Ways::new(receipts, tokens, |_| true);
        receipts
            .iter()
            .filter(|it| !ways.lead_to((it.span.start, it.input)))
            .map(|it| (it.peer, it.span))
            .collect()
    }

    /// Drops the receipts that `are_void`, by their replica's epoch, peer and blocks, except those of the delivered tokens.
    pub fn strike(&mut self, are_void: impl Fn(u32, NodeId, Span) -> bool) {
        self.waiting
            .iter_mut()
            .for_each(|sheet| sheet.retain(|epoch, it| !are_void(epoch, it.peer, it.span)));
        if let Some(last) = &mut self.last {
            let mut sheet = std::mem::take(&mut last.sheet);
            sheet.retain(|epoch, it| last.has_used(it) || !are_void(epoch, it.peer, it.span));
            last.sheet = sheet;
        }
    }

    /// Drops a convicted peer's word where the delivered tokens rest on it. Another holder must then come to the same rows.
    pub fn disown(&mut self, peer: NodeId) {
        if let Some(last) = self.last.as_mut().filter(|it| it.rests_on.iter().any(|hop| hop.0 == peer)) {
            last.sheet.retain(|_, it| it.peer != peer || it.trust == Trust::Proven);
            last.is_shaken = true;
        }
    }

    /// Forgets the positions from `position` on, as the replicas do.
    pub fn truncate(&mut self, position: u32) {
        self.waiting.truncate(position.saturating_sub(self.next) as usize);
    }

    pub fn footprint(&self) -> Footprint {
        Footprint::of::<Receipt>(self.waiting.iter().map(|it| it.receipts.capacity()).sum())
    }

    fn sheet_mut(&mut self, position: u32) -> Option<&mut Sheet> {
        if !(self.first()..self.end()).contains(&position) {
            return None;
        }
        let Some(index) = position.checked_sub(self.next).map(|it| it as usize) else {
            return self.last.as_mut().map(|it| &mut it.sheet);
        };
        self.waiting.resize_with(self.waiting.len().max(index + 1), Sheet::default);
        self.waiting.get_mut(index)
    }

    fn sheets_mut(&mut self) -> impl Iterator<Item = &mut Sheet> {
        self.waiting.iter_mut().chain(self.last.as_mut().map(|it| &mut it.sheet))
    }
}

impl Sheet {
    fn add(&mut self, epoch: u32, receipt: Receipt) {
        let is_same = |it: &Receipt| Receipt { trust: it.trust, ..receipt } == *it;
        if let Some(index) = self.receipts.iter().position(is_same) {
            self.epochs[index] = epoch;
            return;
        }
        let index = self.receipts.partition_point(|it| it.span.start <= receipt.span.start);
        self.receipts.insert(index, receipt);
        self.epochs.insert(index, epoch);
        self.is_judged = false;
    }

    fn retain(&mut self, is_kept: impl Fn(u32, &Receipt) -> bool) {
        let all = self.epochs.drain(..).zip(self.receipts.drain(..));
        (self.epochs, self.receipts) = all.filter(|(epoch, it)| is_kept(*epoch, it)).unzip();
        self.is_judged = false;
    }

    /// Marks the receipts of the present `sole` holders, and of `earlier` ones.
    fn trust(&mut self, sole: &SoleHolders, earlier: &[(NodeId, Span)]) {
        for it in self.receipts.iter_mut().filter(|it| it.trust != Trust::Proven) {
            let is_sole = sole.trusts(it.peer, it.span) || earlier.contains(&(it.peer, it.span));
            it.trust = if is_sole { Trust::Sole } else { Trust::None };
        }
    }
}

impl Confirmed {
    /// Marks the receipts on the ways to the `rows` as proven, but for those that have blocks in which no other peer is beside them.
    fn new(mut sheet: Sheet, tokens: RunningHash, rows: Vec<Point>) -> Confirmed {
        let (ways, mut used) =
            (Ways::new(&sheet.receipts, tokens, |_| true), leading_to(&sheet.receipts, rows.clone()));
        used.retain(|&index| ways.lead_to((sheet.receipts[index].span.start, sheet.receipts[index].input)));
        drop(ways);
        let mut unchecked = Vec::new();
        for &index in &used {
            let Receipt { peer, span, .. } = sheet.receipts[index];
            let others = used.iter().map(|&it| &sheet.receipts[it]).filter(|it| it.peer != peer);
            if sheet.receipts[index].trust != Trust::Proven
                && !holes(span, others.map(|it| it.span)).is_empty()
            {
                unchecked.push(sheet.receipts[index]);
            } else {
                sheet.receipts[index].trust = Trust::Proven;
            }
        }
        sheet.is_judged = true;
        let rests_on =
            unchecked.iter().filter(|it| it.trust == Trust::Sole).map(|it| (it.peer, it.span)).collect();
        Confirmed { sheet, tokens, rows, rests_on, unchecked, is_shaken: false }
    }

    /// Whether the token has come by way of a receipt.
    fn has_used(&self, receipt: &Receipt) -> bool {
        receipt.trust == Trust::Proven || self.unchecked.contains(receipt)
    }
}
