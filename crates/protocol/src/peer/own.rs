//! What all parts of a peer share: its card, its view, and the way out.

use std::sync::Arc;

use rand::SeedableRng;

use crate::outbox::Outbox;
use crate::view::View;
use crate::*;

pub(super) struct Own {
    pub config: PeerConfig,
    pub card: Arc<Card>,
    pub view: View,
    pub outbox: Outbox<PeerEvent>,
    pub dice: Dice,
}

impl Own {
    pub fn new(now: Time, config: PeerConfig) -> Own {
        let node = &config.node;
        let mut card = Card {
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
            place: None,
            is_slandered: false,
            signature: Signature::default(),
        };
        card.sign(&*node.keys);
        let card = Arc::new(card);
        let (view, outbox) = (View::new(node), Outbox::new(node));
        Own { card, view, outbox, dice: Dice::seed_from_u64(node.seed), config }
    }

    pub fn news(&self) -> News {
        News { card: self.card.clone(), age_s: 0, silent: false }
    }

    pub fn greet(&mut self, now: Time, to: &Contact) {
        self.outbox.send(now, to, Message::Hello { stamp: now.as_nanos(), card: Some(self.card.clone()) });
    }

    /// Issues a new version of its card.
    pub fn revise(&mut self, now: Time, change: impl FnOnce(&mut Card)) {
        let card = Arc::make_mut(&mut self.card);
        change(card);
        card.version = (card.version + 1).max(self.config.started_ms + now.as_nanos() / 1_000_000);
        card.sign(&*self.config.node.keys);
    }
}
