//! How far a view reaches: all of its node's cell, and from other cells guests for the blocks that are short there.

use std::sync::Arc;
use std::time::Duration;

use super::View;
use crate::route::holes;
use crate::{Card, Cell, Span, Time};

/// A block with fewer is thin: one fault may leave it with none, or with no room.
const ENOUGH_HOLDERS: u16 = 4;
/// Long enough for other cells to answer.
const SOUGHT_FOR: Duration = Duration::from_secs(3);

impl View {
    pub fn cell(&self) -> Cell {
        self.cell
    }

    /// The peers of its own cell that are believed to be there.
    pub fn members(&self) -> impl Iterator<Item = &Arc<Card>> {
        self.live().filter(|card| self.cell.contains(card.contact.id))
    }

    /// Makes its cell that of a swarm halved `depth` times. Cards that are then foreign stay until they expire.
    pub fn set_depth(&mut self, now: Time, depth: u8) {
        if depth != self.cell.depth() {
            self.cell = Cell::of(self.me, depth);
            for news in self.abroad.take(now, self.cell) {
                self.hear(now, news);
            }
        }
    }

    /// Keeps no more than signposts of the peers outside its cell.
    pub fn forget_other_cells(&mut self) {
        let cell = self.cell;
        for (_, entry) in self.entries.extract_if(|&id, _| !cell.contains(id)) {
            self.abroad.hear(entry.card, entry.issued, entry.silent, cell.depth());
        }
    }

    /// For a moment, takes as a guest any holder of these blocks.
    pub fn seek(&mut self, now: Time, span: Span) {
        self.sought = (span, now + SOUGHT_FOR);
    }

    /// The runs of blocks that have too few holders in its own cell.
    pub fn thin_blocks(&self) -> Vec<Span> {
        let holders = self.holders(|card| self.cell.contains(card.contact.id));
        let held = (0..self.blocks).filter(|&block| holders[usize::from(block)] >= ENOUGH_HOLDERS);
        holes(Span::new(0, self.blocks), held.map(|block| Span::new(block, block + 1)))
    }

    /// Whether a peer of another cell is worth a place among the entries.
    pub(super) fn wants_guest(&self, now: Time, guest: &Card) -> bool {
        let is_thin = || {
            let holders = self.holders(|card| card.span.overlaps(guest.span));
            holders[guest.span.indices()].iter().any(|&count| count < ENOUGH_HOLDERS)
        };
        now < self.sought.1 && self.sought.0.overlaps(guest.span) || !guest.span.is_empty() && is_thin()
    }

    /// How many of the peers that count serve each block.
    fn holders(&self, counts: impl Fn(&Card) -> bool) -> Vec<u16> {
        let mut holders = vec![0; self.blocks.into()];
        for entry in self.entries().filter(|entry| counts(&entry.card) && entry.is_serving()) {
            holders[entry.card.span.indices()].iter_mut().for_each(|count| *count += 1);
        }
        holders
    }
}
