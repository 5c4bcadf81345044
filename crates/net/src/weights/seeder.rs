//! A peer that was given the model's files and holds no blocks, as a swarm's first bootstrap node often is.
//!
//! It may be the only node with some weights. But the state machine writes only holders' adverts to the DHT, so without
//! gossip nobody would find it who had not joined by it.

use std::sync::Arc;
use std::time::Instant;

use relay_model::Model;
use relay_protocol::{Advert, Contact, DHT_LIFETIME, DhtKey, Holding, Shard};

/// Says when such a peer's advert is to be written to the DHT.
pub struct Seeder {
    model: Arc<Model>,
    announced: Option<(Instant, Contact)>,
}

impl Seeder {
    /// Every survey begins by reading this key.
    pub const DHT_KEY: DhtKey = DhtKey { shard: Shard::ALL, number: 0 };

    /// `None` for any other peer.
    pub fn new(model: &Arc<Model>, holding: Holding) -> Option<Seeder> {
        let may_seed = model.checkpoint().is_some() && matches!(holding, Holding::Any(0));
        may_seed.then(|| Seeder { model: model.clone(), announced: None })
    }

    /// At a new address, and otherwise so often that two writes in a row may fail.
    pub fn is_due(&mut self, now: Instant, advert: &Advert) -> bool {
        let is_current =
            |(at, contact): &(Instant, Contact)| now < *at + DHT_LIFETIME / 4 && *contact == advert.contact;
        // Its files may come after its start.
        let has_all = self.model.checkpoint().is_some_and(|it| !it.is_fetched() || it.is_on_the_web());
        let is_due = has_all && !self.announced.as_ref().is_some_and(is_current);
        if is_due {
            self.announced = Some((now, advert.contact.clone()));
        }
        is_due
    }
}
