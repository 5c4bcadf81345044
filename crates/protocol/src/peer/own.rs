//! What all parts of a peer share: its advert, its view, and the way out.

use std::sync::Arc;

use rand::SeedableRng;

use crate::membership::Membership;
use crate::outbox::Outbox;
use crate::*;

pub(crate) struct Own {
    pub config: PeerConfig,
    pub advert: Arc<Advert>,
    pub membership: Membership,
    pub outbox: Outbox<PeerEvent>,
    pub rng: Rng,
}

impl Own {
    pub fn new(now: Time, config: PeerConfig) -> Own {
        let node = &config.node;
        let mut advert = Advert {
            contact: Contact { id: node.id, address: config.address.clone() },
            version: config.started_ms + now.as_nanos() / 1_000_000,
            model: node.model.id,
            span: Span::EMPTY,
            state: PeerState::Loading,
            next: None,
            pinned: matches!(config.holding, Holding::Pinned(_)),
            cost: config.cost,
            cache_positions: config.cache_positions,
            free_positions: 0,
            may_free_up: false,
            hops: 0,
            steps_per_s: 0.0,
            uplink_share: 0.0,
            headroom: 0,
            link: node.link,
            circuit: None,
            coordinates: None,
            is_slandered: false,
            signature: Signature::default(),
        };
        advert.sign(&*node.keys);
        let advert = Arc::new(advert);
        let (membership, outbox) = (Membership::new(node), Outbox::new(node));
        Own { advert, membership, outbox, rng: Rng::seed_from_u64(node.seed), config }
    }

    pub fn news(&self) -> GossipEntry {
        GossipEntry { advert: self.advert.clone(), age_s: 0, silent: false }
    }

    pub fn ping(&mut self, now: Time, to: &Contact) {
        self.outbox.send(now, to, Message::Ping { stamp: now.as_nanos(), advert: Some(self.advert.clone()) });
    }

    /// Issues a new version of its advert.
    pub fn revise(&mut self, now: Time, change: impl FnOnce(&mut Advert)) {
        let advert = Arc::make_mut(&mut self.advert);
        change(advert);
        advert.version = (advert.version + 1).max(self.config.started_ms + now.as_nanos() / 1_000_000);
        advert.sign(&*self.config.node.keys);
    }
}
