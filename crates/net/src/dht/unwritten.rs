//! The adverts that no replica has taken, as after a sleep in which all connections died.
//!
//! They are written again once a node says hello, which shows that there is a way out. A timer would instead have a node that is
//! cut off dial in vain, and forget each peer that it dials.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use relay_protocol::{Advert, DHT_LIFETIME, DhtKey};

#[derive(Default)]
pub struct Unwritten(HashMap<DhtKey, Latest>);

struct Latest {
    advert: Arc<Advert>,
    announced: Instant,
    /// Both are about the last try.
    has_failed: bool,
    has_heard_since: bool,
}

impl Unwritten {
    pub fn on_announced(&mut self, now: Instant, dht_key: DhtKey, advert: Arc<Advert>) {
        self.0.insert(dht_key, Latest { advert, announced: now, has_failed: false, has_heard_since: false });
    }

    pub fn on_tried(&mut self, dht_key: DhtKey, version: u64, is_taken: bool) {
        match self.0.get_mut(&dht_key).filter(|latest| latest.advert.version == version) {
            Some(_) if is_taken => drop(self.0.remove(&dht_key)),
            Some(latest) => latest.has_failed = true,
            None => {}
        }
    }

    pub fn on_hello(&mut self) {
        self.0.values_mut().for_each(|latest| latest.has_heard_since = true);
    }

    /// Those to try again now.
    pub fn take_due(&mut self, now: Instant) -> Vec<(DhtKey, Arc<Advert>)> {
        // A key that the peer still belongs under has been announced again by then.
        self.0.retain(|_, latest| now - latest.announced < DHT_LIFETIME / 2);
        let due = self.0.iter_mut().filter(|(_, latest)| latest.has_failed && latest.has_heard_since);
        due.map(|(&dht_key, latest)| {
            (latest.has_failed, latest.has_heard_since) = (false, false);
            (dht_key, latest.advert.clone())
        })
        .collect()
    }
}
