//! False news of honest peers, pushed into the gossip.

use std::sync::Arc;

use rand::RngExt;
use rand::seq::IteratorRandom;
use relay_protocol::*;

use super::{Rogue, survey};

/// Each second it tells so many peers of so many others.
const LISTENERS: usize = 3;
const SUBJECTS: usize = 32;

impl Rogue {
    pub(super) fn slander(&mut self) {
        if !self.every(1) {
            return;
        }
        let subjects = self.adverts.values().sample(&mut self.rng, SUBJECTS);
        let news: Vec<GossipEntry> =
            subjects.into_iter().map(|advert| falsify(advert, self.rng.random_range(0..4))).collect();
        let listeners =
            self.adverts.values().map(|advert| advert.contact.clone()).sample(&mut self.rng, LISTENERS);
        for listener in &listeners {
            self.send(listener, Message::Gossip(news.clone()));
        }
        // Only a rumour about the newest advert is believed.
        listeners.first().into_iter().for_each(|listener| self.send(listener, survey()));
    }
}

fn falsify(advert: &Arc<Advert>, how: u8) -> GossipEntry {
    let (version, true_advert) = (advert.version.saturating_add(5000), Advert::clone(advert));
    let advert = match how {
        0 => return GossipEntry { advert: advert.clone(), age_s: 0, down_for_ms: Some(0) },
        1 => Advert { version, state: PeerState::Gone, ..true_advert },
        2 => Advert {
            version,
            load: Load { free_positions: 0, spare_positions: 0, steps_per_s: 1e4, ..advert.load },
            ..true_advert
        },
        _ => Advert {
            version: u64::MAX,
            load: Load { free_positions: 0, spare_positions: 0, ..advert.load },
            ..true_advert
        },
    };
    GossipEntry { advert: Arc::new(advert), age_s: 0, down_for_ms: None }
}
