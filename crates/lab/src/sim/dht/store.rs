//! One shelf of the DHT, as one replica has it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use relay_protocol::{Card, NodeId};

use crate::link::Nanos;

/// The cards that a reader sees.
pub(in crate::sim) type Listing = Arc<[Arc<Card>]>;

#[derive(Clone, Default)]
pub(in crate::sim) struct Store {
    /// Each with when it expires.
    shown: BTreeMap<NodeId, (Nanos, Arc<Card>)>,
    /// Writes that do not show yet: when they will, and what.
    lagging: VecDeque<(Nanos, Arc<Card>)>,
    /// What `shown` last amounted to, and when the first of those cards expires.
    listing: Option<(Nanos, Listing)>,
}

impl Store {
    pub fn write(&mut self, now: Nanos, shows: Nanos, card: Arc<Card>) {
        self.catch_up(now);
        self.lagging.push_back((shows, card));
    }

    pub fn read(&mut self, now: Nanos) -> Listing {
        self.catch_up(now);
        self.listing.take_if(|(expires, _)| *expires <= now);
        let listing = self.listing.get_or_insert_with(|| {
            self.shown.retain(|_, (expires, _)| *expires > now);
            let expires = self.shown.values().map(|(expires, _)| *expires).min().unwrap_or(Nanos::MAX);
            (expires, self.shown.values().map(|(_, card)| card.clone()).collect())
        });
        listing.1.clone()
    }

    pub fn cards(&self) -> usize {
        self.shown.len() + self.lagging.len()
    }

    fn catch_up(&mut self, now: Nanos) {
        while let Some((shows, card)) = self.lagging.pop_front_if(|(shows, _)| *shows <= now) {
            if self.shown.get(&card.contact.id).is_none_or(|(_, old)| old.version <= card.version) {
                self.shown.insert(card.contact.id, (shows + Card::LIFETIME.as_nanos() as Nanos, card));
                self.listing = None;
            }
        }
    }
}
