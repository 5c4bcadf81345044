//! One DHT key of the DHT, as one replica has it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use relay_protocol::{Advert, NodeId};

use crate::link::Nanos;

/// The adverts that a reader sees.
pub(in crate::sim) type Listing = Arc<[Arc<Advert>]>;

#[derive(Clone, Default)]
pub(in crate::sim) struct Store {
    /// Each with when it expires.
    shown: BTreeMap<NodeId, (Nanos, Arc<Advert>)>,
    /// Writes that do not show yet: when they will, and what.
    lagging: VecDeque<(Nanos, Arc<Advert>)>,
    /// What `shown` last amounted to, and when the first of those adverts expires.
    listing: Option<(Nanos, Listing)>,
}

impl Store {
    pub fn write(&mut self, now: Nanos, shows: Nanos, advert: Arc<Advert>) {
        self.catch_up(now);
        self.lagging.push_back((shows, advert));
    }

    pub fn read(&mut self, now: Nanos) -> Listing {
        self.catch_up(now);
        self.listing.take_if(|(expires, _)| *expires <= now);
        let listing = self.listing.get_or_insert_with(|| {
            self.shown.retain(|_, (expires, _)| *expires > now);
            let expires = self.shown.values().map(|(expires, _)| *expires).min().unwrap_or(Nanos::MAX);
            (expires, self.shown.values().map(|(_, advert)| advert.clone()).collect())
        });
        listing.1.clone()
    }

    pub fn adverts(&self) -> usize {
        self.shown.len() + self.lagging.len()
    }

    fn catch_up(&mut self, now: Nanos) {
        while let Some((shows, advert)) = self.lagging.pop_front_if(|(shows, _)| *shows <= now) {
            if self.shown.get(&advert.contact.id).is_none_or(|(_, old)| old.version <= advert.version) {
                self.shown.insert(
                    advert.contact.id,
                    (shows + relay_protocol::DHT_LIFETIME.as_nanos() as Nanos, advert),
                );
                self.listing = None;
            }
        }
    }
}
