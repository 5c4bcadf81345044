//! How a peer keeps its shard at the right size, and keeps in touch with the other shards.
//!
//! Each peer counts its own shard, and halves or doubles it. Peers whose counts differ a little follow their gossip
//! partners, and nothing breaks while they disagree. Now and then a peer visits another shard for fresh contacts. If its
//! own shard is short of holders of some blocks, it asks for holders of those too, and gossip shows them to its shard.

use rand::seq::IndexedRandom;

use super::Local;
use crate::limits::*;
use crate::membership::table::Membership;
use crate::*;

/// A shard with less than this share of the largest size merges with its sibling, and is then far from splitting again.
const MERGE_BELOW: f32 = 0.375;
/// A peer follows a partner into a half that is fuller than this, or out of a shard that is less full.
const FOLLOW_AT: f32 = 0.44;

pub(super) struct Resharding {
    max_size: u32,
    /// The depth of the partner that answered last.
    partners_depth: Option<u8>,
    /// A new shard is not merged before the peer has had time to learn who is in it.
    changed: Time,
    next_count: Time,
    last_visit: Time,
}

impl Resharding {
    pub fn new(now: Time, max_size: u32) -> Resharding {
        Resharding { max_size, partners_depth: None, changed: now, next_count: now, last_visit: now }
    }

    /// Takes the depth of another peer's shard. A newcomer has nothing to count, and adopts it.
    pub fn on_depth(&mut self, now: Time, depth: u8, is_newcomer: bool, table: &mut Membership) {
        self.partners_depth = Some(depth);
        if is_newcomer {
            table.set_depth(now, depth);
        }
    }

    /// True if the peer's shard has changed.
    pub fn tick(&mut self, now: Time, local: &mut Local, uses_gossip: bool) -> bool {
        if now < self.next_count {
            return false;
        }
        self.next_count = now + GOSSIP_PERIOD;
        let shard = local.table.shard();
        let settling = if uses_gossip { GOSSIP_SPREAD_TIME + GOSSIP_TIMEOUT } else { DHT_LIFETIME };
        let depth = self.right_depth(now, local, now - self.changed >= settling);
        if depth != shard.depth() {
            self.changed = now;
            local.table.set_depth(now, depth);
            local.table.drop_outsiders(&[]);
        } else if shard != Shard::ALL {
            let thin = local.table.thin_blocks();
            local.table.drop_outsiders(&thin);
            let period = if thin.is_empty() { GOSSIP_ROTATION_PERIOD } else { GOSSIP_SPREAD_TIME };
            if uses_gossip && now - self.last_visit >= period {
                self.last_visit = now;
                visit_other_shard(now, local, &thin);
            }
        }
        local.table.shard() != shard
    }

    fn right_depth(&mut self, now: Time, local: &Local, may_merge: bool) -> u8 {
        let depth = local.table.shard().depth();
        let partners = self.partners_depth.take().unwrap_or(depth);
        let fill = |depth| local.table.size_of(now, Shard::of(local.id, depth)) as f32 / self.max_size as f32;
        let (own_fill, least) = (fill(depth), if partners < depth { FOLLOW_AT } else { MERGE_BELOW });
        if own_fill > 1.0 || partners > depth && fill(depth + 1) >= FOLLOW_AT {
            depth + 1
        } else if depth > 0 && may_merge && own_fill < least {
            depth - 1
        } else {
            depth
        }
    }
}

fn visit_other_shard(now: Time, local: &mut Local, thin: &[Span]) {
    // One run of blocks at a time, or the answer would be full of holders of the blocks between two runs.
    let blocks = thin.choose(&mut local.rng).copied();
    // The blocks may be thin because this region is cut off, and then only a near contact can be reached.
    let near = blocks.and(local.table.coordinates());
    if let Some(contact) = ping_other_shard(now, local, near) {
        local.sync(now, &contact, Scope::Blocks(blocks.unwrap_or(Span::EMPTY)));
    }
}

/// Introduces this peer to a peer of another shard, which might otherwise never learn of this one. Returns that peer.
pub(super) fn ping_other_shard(now: Time, local: &mut Local, near: Option<Coordinates>) -> Option<Contact> {
    let contacts =
        local.table.shard_contacts.one_per_shard(now, local.table.shard().depth(), near, &mut local.rng);
    let known = contacts.first().map(|entry| &entry.advert.contact);
    let contact = known.or_else(|| local.bootstrap.choose(&mut local.rng))?.clone();
    // Its pong makes it a contact again.
    local.table.shard_contacts.forget(contact.id);
    local.introduce(now, &contact);
    Some(contact)
}
