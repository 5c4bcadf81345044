//! How far a view reaches: all of its node's cell, and foreigners from others for the blocks that are short there.

use std::sync::Arc;
use std::time::Duration;

use super::{Entry, View};
use crate::route::holes;
use crate::{Card, Cell, NodeId, PeerState, Span, Time};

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

    /// The entries of one cell. Going by ids alone spares a look at each card.
    pub fn entries_of(&self, cell: Cell) -> impl Iterator<Item = (&NodeId, &Entry)> {
        self.entries.iter().filter(move |&(&id, _)| cell.contains(id))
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

    /// Keeps no more than signposts of the peers outside its cell, unless they hold blocks that are `thin`.
    pub fn dismiss_foreigners(&mut self, thin: &[Span]) {
        let cell = self.cell;
        let is_needed = |entry: &Entry| thin.iter().any(|span| span.overlaps(entry.card.span));
        for (_, entry) in self.entries.extract_if(|&id, entry| !cell.contains(id) && !is_needed(entry)) {
            self.abroad.hear(entry.card, entry.issued, entry.silent, false, cell.depth());
        }
    }

    /// Before the cards of an answer are heard. Those of another cell's member replace the signposts to it.
    pub fn on_surveyed(&mut self, from: NodeId) {
        if !self.cell.contains(from) {
            self.abroad.forget_cell(Cell::of(from, self.cell.depth()));
        }
    }

    /// For a moment, takes as a foreigner any holder of these blocks.
    pub fn seek(&mut self, now: Time, span: Span) {
        self.sought = (span, now + SOUGHT_FOR);
    }

    /// The runs of blocks that have too few holders in its own cell.
    pub fn thin_blocks(&self) -> Vec<Span> {
        let members = self.serving().filter(|card| self.cell.contains(card.contact.id));
        thin(Span::new(0, self.blocks), members)
    }

    /// Whether a peer of another cell is worth a place among the entries.
    pub(super) fn wants_foreigner(&self, now: Time, card: &Card) -> bool {
        if now < self.sought.1 && self.sought.0.overlaps(card.span) {
            return true;
        }
        // While a swarm starts and nobody serves yet, every block is thin, and all who load would be let in.
        match card.state {
            PeerState::Serving => !thin(card.span, self.serving()).is_empty(),
            PeerState::Loading | PeerState::Draining => !thin(card.span, self.live()).is_empty(),
            PeerState::Gone => false,
        }
    }
}

/// The runs of blocks in `within` that too few of `cards` hold. As a rule a few cards show that there are none.
fn thin<'a>(within: Span, mut cards: impl Iterator<Item = &'a Arc<Card>>) -> Vec<Span> {
    let mut wanted = vec![ENOUGH_HOLDERS; within.end.into()];
    let mut wanted_in_all = u32::from(ENOUGH_HOLDERS) * u32::from(within.len());
    while wanted_in_all > 0 {
        let Some(card) = cards.next() else {
            let held = within.blocks().filter(|&block| wanted[usize::from(block)] == 0);
            return holes(within, held.map(|block| Span::new(block, block + 1)));
        };
        for block in card.span.intersect(within).indices() {
            wanted_in_all -= u32::from(wanted[block] > 0);
            wanted[block] = wanted[block].saturating_sub(1);
        }
    }
    Vec::new()
}
