//! Where a peer's shard ends, and what it wants from beyond.
//!
//! Each peer counts its shard, and halves or doubles it. Peers that count a little differently follow their partners,
//! and nothing breaks while they disagree. Where its shard is short of holders, it fetches the adverts of some from other
//! shards, and gossip shows these foreigners to all.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::peer::Own;
use crate::*;

/// A shard that is less full than this merges with its other half, and is then far from splitting again.
const LEAST_FILL: f32 = 0.375;
/// A peer follows a partner into a half that is fuller than this, or out of one that is less full.
const DOUBTFUL_FILL: f32 = 0.44;
const COUNT_EVERY: Duration = Duration::from_millis(2500);
/// Time to learn who is in a shard, before it is found too small.
const SETTLING: Duration = Duration::from_secs(15);
/// How often another shard is asked, for signposts only or for foreigners. All members ask, so news is not that slow.
const VISIT_EVERY: Duration = Duration::from_secs(20);
const SEEK_EVERY: Duration = Duration::from_secs(5);

pub(crate) struct Border {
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
            own.membership.set_depth(now, depth);
        }
    }

    /// True if its shard has changed.
    pub fn tick(&mut self, now: Time, own: &mut Own) -> bool {
        let shard = own.membership.shard();
        if now < self.next_count {
            return false;
        }
        self.next_count = now + COUNT_EVERY;
        let depth = self.right_depth(now, own);
        if depth != shard.depth() {
            self.settled = now + SETTLING;
            own.membership.set_depth(now, depth);
            own.membership.dismiss_foreigners(&[]);
        } else if shard != Shard::ALL {
            let thin = own.membership.thin_blocks();
            own.membership.dismiss_foreigners(&thin);
            self.visit(now, own, &thin);
        }
        own.membership.shard() != shard
    }

    fn right_depth(&mut self, now: Time, own: &Own) -> u8 {
        let depth = own.membership.shard().depth();
        let lead = self.lead.take().unwrap_or(depth);
        // The silent and the gone count until their adverts expire, so that a short cut changes nothing.
        let fill = |depth| {
            let members = own.membership.entries_of(Shard::of(own.advert.contact.id, depth)).count();
            members as f32 / own.config.node.strategy.shard_size as f32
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
        let blocks = thin.get(own.rng.random_range(0..thin.len().max(1))).copied().unwrap_or(Span::EMPTY);
        if let Some(contact) = own.ping_other_shard(now) {
            own.outbox.send(now, &contact, Message::Sync(Scope::Blocks(blocks)));
        }
    }
}

impl Own {
    /// Greets a node of another shard, or that shard might never learn of this one, and returns it.
    pub(crate) fn ping_other_shard(&mut self, now: Time) -> Option<Contact> {
        let known = self.membership.shard_contacts.any(&mut self.rng).map(|advert| &advert.contact);
        let contact = known.or_else(|| self.config.node.bootstrap.choose(&mut self.rng))?.clone();
        self.ping(now, &contact);
        Some(contact)
    }
}
