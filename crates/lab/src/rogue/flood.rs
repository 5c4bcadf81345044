//! Questions that cost little to ask and much to answer.

use std::cmp::Reverse;

use rand::RngExt;
use rand::seq::IteratorRandom;
use relay_protocol::*;

use super::{Rogue, survey};

/// It picks so many of the busiest quarter, and one bootstrap node, afresh every half minute.
const VICTIMS: usize = 3;
/// Of each kind, to each, in each tick.
const QUESTIONS: usize = 5;

impl Rogue {
    pub(super) fn flood(&mut self) {
        if self.every(30) || self.victims.len() <= 1 {
            let mut adverts: Vec<_> = self.adverts.values().collect();
            adverts.sort_by_key(|advert| Reverse(advert.hops));
            let busiest = adverts.iter().take(adverts.len().div_ceil(4)).map(|advert| advert.contact.clone());
            self.victims = busiest.sample(&mut self.rng, VICTIMS);
            self.victims.extend(self.config.bootstrap.iter().choose(&mut self.rng).cloned());
        }
        for victim in self.victims.clone() {
            for _ in 0..QUESTIONS {
                let key = HopKey { session: SessionId(1), epoch: 1, secret: self.rng.random() };
                for question in
                    [survey(), Message::Ping { stamp: 0, advert: None }, Message::Knock { key, pass: 0 }]
                {
                    self.send(&victim, question);
                }
            }
        }
    }
}
