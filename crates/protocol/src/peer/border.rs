//! Where a peer's cell ends, and what it wants from beyond.
//!
//! Each peer counts its cell, and halves or doubles it. Peers that count a little differently follow their partners,
//! and nothing breaks while they disagree. Where its cell is short of holders, it fetches the cards of some from other
//! cells, and gossip shows these foreigners to all.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Own;
use crate::*;

/// A cell that is less full than this merges with its other half, and is then far from splitting again.
const LEAST_FILL: f32 = 0.375;
/// A peer follows a partner into a half that is fuller than this, or out of one that is less full.
const DOUBTFUL_FILL: f32 = 0.44;
const COUNT_EVERY: Duration = Duration::from_millis(2500);
/// Time to learn who is in a cell, before it is found too small.
const SETTLING: Duration = Duration::from_secs(15);
/// How often another cell is asked, for signposts only or for foreigners. All members ask, so news is not that slow.
const VISIT_EVERY: Duration = Duration::from_secs(20);
const SEEK_EVERY: Duration = Duration::from_secs(5);

pub(super) struct Border {
    /// The depth of the partner that answered last.
    lead: Option<u8>,
    settled: Time,
    next_count: Time,
    visited: Time,
}

impl Border {
    pub fn new(now: Time) -> Border {
        Border { lead: None, settled: now + SETTLING, next_count: now, visited: now }
    }

    /// A newcomer has nothing to count, and takes the depth on trust.
    pub fn on_depth(&mut self, now: Time, own: &mut Own, depth: u8, is_newcomer: bool) {
        self.lead = Some(depth);
        if is_newcomer {
            own.view.set_depth(now, depth);
        }
    }

    /// True if its cell has changed.
    pub fn tick(&mut self, now: Time, own: &mut Own) -> bool {
        let cell = own.view.cell();
        if now < self.next_count {
            return false;
        }
        self.next_count = now + COUNT_EVERY;
        let depth = self.right_depth(now, own);
        if depth != cell.depth() {
            self.settled = now + SETTLING;
            own.view.set_depth(now, depth);
            own.view.dismiss_foreigners(&[]);
        } else if cell != Cell::ALL {
            let thin = own.view.thin_blocks();
            own.view.dismiss_foreigners(&thin);
            self.visit(now, own, &thin);
        }
        own.view.cell() != cell
    }

    fn right_depth(&mut self, now: Time, own: &Own) -> u8 {
        let depth = own.view.cell().depth();
        let lead = self.lead.take().unwrap_or(depth);
        // The silent and the gone count until their cards expire, so that a short cut changes nothing.
        let fill = |depth| {
            let members = own.view.entries_of(Cell::of(own.card.contact.id, depth)).count();
            members as f32 / own.config.node.strategy.cell_size as f32
        };
        let (own_fill, least) = (fill(depth), if lead < depth { DOUBTFUL_FILL } else { LEAST_FILL });
        if own_fill > 1.0 || lead > depth && fill(depth + 1) >= DOUBTFUL_FILL {
            depth + 1
        } else if depth > 0 && now >= self.settled && own_fill < least {
            depth - 1
        } else {
            depth
        }
    }

    fn visit(&mut self, now: Time, own: &mut Own, thin: &[Span]) {
        let waited = now - self.visited;
        if waited < if thin.is_empty() { VISIT_EVERY } else { SEEK_EVERY } {
            return;
        }
        self.visited = now;
        // One run at a time, or the answer would be full of the blocks between two.
        let blocks = thin.get(own.dice.random_range(0..thin.len().max(1))).copied().unwrap_or(Span::EMPTY);
        if let Some(contact) = own.call_abroad(now) {
            own.outbox.send(now, &contact, Message::Survey(Scope::Blocks(blocks)));
        }
    }
}

impl Own {
    /// Greets a node of another cell, or that cell might never learn of this one, and returns it.
    pub(super) fn call_abroad(&mut self, now: Time) -> Option<Contact> {
        let known = self.view.abroad.any(&mut self.dice).map(|card| &card.contact);
        let contact = known.or_else(|| self.config.node.bootstrap.choose(&mut self.dice))?.clone();
        self.greet(now, &contact);
        Some(contact)
    }
}
