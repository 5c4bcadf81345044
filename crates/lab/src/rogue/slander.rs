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
        let subjects = self.cards.values().sample(&mut self.dice, SUBJECTS);
        let news: Vec<News> =
            subjects.into_iter().map(|card| falsify(card, self.dice.random_range(0..4))).collect();
        let listeners =
            self.cards.values().map(|card| card.contact.clone()).sample(&mut self.dice, LISTENERS);
        for listener in &listeners {
            self.send(listener, Message::News(news.clone()));
        }
        // Only a rumour about the newest card is believed.
        listeners.first().into_iter().for_each(|listener| self.send(listener, survey()));
    }
}

fn falsify(card: &Arc<Card>, how: u8) -> News {
    let (version, true_card) = (card.version.saturating_add(5000), Card::clone(card));
    let card = match how {
        0 => return News { card: card.clone(), age_s: 0, silent: true },
        1 => Card { version, state: PeerState::Gone, ..true_card },
        2 => Card { version, free_positions: 0, steps_per_s: 1e4, ..true_card },
        _ => Card { version: u64::MAX, free_positions: 0, ..true_card },
    };
    News { card: Arc::new(card), age_s: 0, silent: false }
}
