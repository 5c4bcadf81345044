//! A peer's use of the DHT. It always writes its advert there. How much it reads depends on whether gossip works.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;

use super::local::Local;
use crate::limits::GOSSIP_TIMEOUT;
use crate::membership::actions::Action;
use crate::membership::lookups::{Lookups, read_period};
use crate::random::Mechanism;
use crate::{Advert, DhtKey, Time};

/// A peer writes its advert to the DHT at least this often, so that two writes in a row may fail.
const DHT_ANNOUNCE_PERIOD: Duration = Duration::from_secs(40);
/// While gossip works, a peer reads one DHT key this often, to find parts of the swarm that gossip has lost.
const DHT_CROSS_CHECK_PERIOD: Duration = Duration::from_secs(300);

pub(super) struct Dht {
    next_announcement: Time,
    /// Every change of state puts the next announcement off, and must not put off forgetting the dead too.
    next_expiry: Time,
    next_cross_check: Time,
    next_read: Time,
    lookups: Lookups,
    /// Whether a bootstrap node has said how deep the shards are, which decides the keys to read.
    knows_depth: bool,
    has_read: bool,
    /// The newest of its own adverts that this peer has read back.
    shown: Option<Arc<Advert>>,
}

impl Dht {
    pub fn new(now: Time, local: &mut Local) -> Dht {
        Dht {
            next_announcement: now,
            next_expiry: now,
            next_cross_check: now
                + GOSSIP_TIMEOUT
                + DHT_CROSS_CHECK_PERIOD.mul_f32(local.random.of(Mechanism::Dht).random()),
            next_read: now,
            lookups: Lookups::default(),
            knows_depth: local.bootstrap.is_empty(),
            has_read: false,
            shown: None,
        }
    }

    /// Whether the DHT has answered a read.
    pub fn has_read(&self) -> bool {
        self.has_read
    }

    /// Whether the DHT has been seen to show the span, state and intent that `advert` has.
    pub fn shows(&self, advert: &Advert) -> bool {
        self.shown.as_ref().is_some_and(|shown| shown.has_same_role(advert))
    }

    pub fn has_shown_own_advert(&self) -> bool {
        self.shown.is_some()
    }

    pub fn on_depth_known(&mut self) {
        if !std::mem::replace(&mut self.knows_depth, true) {
            self.next_read = Time::ZERO;
        }
    }

    pub fn on_lookup(&mut self, dht_key: DhtKey, was_answered: bool) {
        self.has_read |= self.lookups.on_result(dht_key, was_answered);
    }

    pub fn on_own_advert(&mut self, advert: Arc<Advert>) {
        if self.shown.as_ref().is_none_or(|shown| shown.version < advert.version) {
            self.shown = Some(advert);
        }
    }

    /// Writes the published advert under the key of its first block. A peer with no blocks and no intent writes nothing.
    pub fn announce(&mut self, now: Time, local: &mut Local) {
        self.next_announcement =
            now + DHT_ANNOUNCE_PERIOD.mul_f32(local.random.of(Mechanism::Dht).random_range(0.7..1.0));
        let advert = local.own.published().clone();
        if let Some(span) = Some(advert.span).filter(|span| !span.is_empty()).or(advert.next) {
            let dht_key = DhtKey::of(local.table.shard(), span.start, local.blocks);
            local.actions.push(Action::Announce { dht_key, advert });
        }
    }

    pub fn tick(&mut self, now: Time, local: &mut Local, is_gossiping: bool) {
        if now >= self.next_announcement.min(self.next_expiry) {
            self.next_expiry = now + DHT_ANNOUNCE_PERIOD;
            local.table.expire(now);
        }
        if now >= self.next_announcement {
            // A new version is free if only the DHT carries it.
            if !is_gossiping {
                local.own.publish(now);
            }
            self.announce(now, local);
        }
        let keys = DhtKey::all(local.table.shard(), local.blocks);
        if is_gossiping {
            if now >= self.next_cross_check {
                self.next_cross_check = now + DHT_CROSS_CHECK_PERIOD;
                self.lookups.start(
                    now,
                    keys.choose(local.random.of(Mechanism::Dht)).into_iter(),
                    &mut local.actions,
                );
            }
        } else if now >= self.next_read && !self.lookups.is_busy() {
            self.next_read = now
                + read_period(&local.table).mul_f32(local.random.of(Mechanism::Dht).random_range(0.75..1.25));
            if self.knows_depth || self.has_read || local.table.adverts_kept() > 0 {
                self.lookups.start(now, keys, &mut local.actions);
            } else {
                local.bootstrap.clone().iter().for_each(|node| local.introduce(now, node));
            }
        }
    }
}
