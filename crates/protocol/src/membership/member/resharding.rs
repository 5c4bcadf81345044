//! How a peer keeps its shard at the right size, and keeps in touch with the other shards.
//!
//! Each peer counts its own shard, and halves or doubles it. Peers whose counts differ a little follow their gossip
//! partners, and nothing breaks while they disagree. Now and then a peer visits another shard for fresh contacts. If its
//! own shard is short of holders of some blocks, it asks for holders of those too, and gossip shows them to its shard.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::local::Local;
use crate::limits::{DHT_LIFETIME, GOSSIP_PERIOD, GOSSIP_SPREAD_TIME, GOSSIP_TIMEOUT};
use crate::membership::table::Membership;
use crate::random::Mechanism;
use crate::{Contact, NodeId, Scope, Shard, Span, Time};

/// A shard with less than this share of the largest size merges with its sibling, and is then far from splitting again.
const MERGE_BELOW: f32 = 0.375;
/// A peer follows a partner into a half that is fuller than this, or out of a shard that is less full.
const FOLLOW_AT: f32 = 0.44;
/// A peer visits another shard at least this often.
const SHARD_VISIT_PERIOD: Duration = Duration::from_secs(20);
/// The same while its own shard has too few holders of some block.
const THIN_SHARD_VISIT_PERIOD: Duration = Duration::from_secs(5);
/// How often it checks whether its shard should split or merge.
const SHARD_COUNT_PERIOD: Duration = Duration::from_secs(2);

pub(super) struct Resharding {
    max_size: u32,
    /// The depth of the partner that answered last.
    partners_depth: Option<u8>,
    /// A new shard is not merged before the peer has had time to learn who is in it.
    changed: Time,
    next_count: Time,
    last_visit: Time,
    /// Visits are frequent at first, until the peer has near contacts everywhere.
    visit_pause: Duration,
    /// The peer that was visited last, until it answers.
    host: Option<NodeId>,
}

impl Resharding {
    pub fn new(now: Time, max_size: u32) -> Resharding {
        Resharding {
            max_size,
            partners_depth: None,
            changed: now,
            next_count: now,
            last_visit: now,
            visit_pause: GOSSIP_PERIOD,
            host: None,
        }
    }

    /// Takes the depth of another peer's shard. A newcomer has nothing to count, and adopts it.
    pub fn on_depth(&mut self, now: Time, depth: u8, is_newcomer: bool, table: &mut Membership) {
        self.partners_depth = Some(depth);
        if is_newcomer {
            table.set_depth(now, depth);
        }
    }

    /// Takes a sync reply. If it ends a visit, the contacts that it brought are measured, in search of a near one.
    pub fn on_reply(&mut self, now: Time, local: &mut Local, from: NodeId) {
        if self.host.take_if(|host| *host == from).is_some() {
            let (shard, near) = (Shard::of(from, local.table.shard().depth()), local.table.near_round_trip());
            local
                .table
                .shard_contacts
                .worth_measuring(shard, near)
                .iter()
                .for_each(|it| local.actions.ping(now, it));
        }
    }

    /// True if the peer's shard has changed.
    pub fn tick(&mut self, now: Time, local: &mut Local, uses_gossip: bool) -> bool {
        if now < self.next_count {
            return false;
        }
        self.next_count = now + SHARD_COUNT_PERIOD;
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
            let period = if thin.is_empty() {
                self.visit_pause
            } else {
                self.visit_pause.min(THIN_SHARD_VISIT_PERIOD)
            };
            if uses_gossip && now - self.last_visit >= period {
                self.last_visit = now;
                self.visit_pause = (self.visit_pause * 6 / 5).min(SHARD_VISIT_PERIOD);
                self.host = visit_other_shard(now, local, &thin);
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

/// Asks a peer of another shard for contacts and for holders of `thin` blocks. Returns that peer.
fn visit_other_shard(now: Time, local: &mut Local, thin: &[Span]) -> Option<NodeId> {
    // One run of blocks at a time, or the answer would be full of holders of the blocks between two runs.
    let blocks = thin.choose(local.random.of(Mechanism::Shards)).copied().unwrap_or(Span::EMPTY);
    let contact = ping_other_shard(now, local)?;
    local.sync(now, &contact, Scope::Blocks(blocks));
    Some(contact.id)
}

/// Introduces this peer to a peer of another shard, which might otherwise never learn of this one. Returns that peer.
pub(super) fn ping_other_shard(now: Time, local: &mut Local) -> Option<Contact> {
    let (contacts, near) =
        (local.table.contact_per_shard(local.random.of(Mechanism::Shards)), local.table.near_round_trip());
    // Mostly a shard with no near contact yet, and else the one whose contact will expire first.
    let far = contacts.iter().find(|contact| contact.round_trip.is_none_or(|it| it > near));
    let chosen = far
        .filter(|_| local.random.of(Mechanism::Shards).random_ratio(2, 3))
        .or(contacts.iter().min_by_key(|contact| contact.issued));
    let contact = chosen
        .map(|it| &it.advert.contact)
        .or_else(|| local.bootstrap.choose(local.random.of(Mechanism::Shards)))?
        .clone();
    // Its pong makes it a contact again.
    local.table.shard_contacts.forget(contact.id);
    local.introduce(now, &contact);
    Some(contact)
}
