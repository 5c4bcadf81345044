//! How a peer finds its network coordinates: it measures round trips to a few peers, some at random and some nearby.

use std::time::Duration;

use rand::seq::IteratorRandom;

use super::local::Local;
use crate::limits::UNKNOWN_ROUND_TRIP;
use crate::random::Mechanism;
use crate::{Advert, Contact, Coordinates, Time};

/// Enough samples to tell a handful of regions apart.
const ENOUGH_SAMPLES: usize = 12;
/// Without gossip, this many first rounds take this many samples each.
const EAGER_ROUNDS: u32 = 6;
const EAGER_SAMPLES: usize = 8;
/// The nearest of this many random peers is likely to be in the peer's own region.
const NEAR_CHOICES: usize = 24;
/// The advert is changed when the coordinates are off by this many ms.
const NOTABLE_MOVE_MS: f32 = 3.0;
/// The longest pause between two rounds of pings for network coordinates.
const COORDINATES_PERIOD: Duration = Duration::from_secs(30);

pub(super) struct Sampler {
    rounds: u32,
    /// The pause after the next round. It grows by half each time.
    pause: Duration,
    next_round: Time,
}

impl Sampler {
    pub fn new(now: Time) -> Sampler {
        // A dial and two pings take four round trips.
        Sampler { rounds: 0, pause: UNKNOWN_ROUND_TRIP * 4, next_round: now }
    }

    /// Whether the first round's samples have been turned into coordinates.
    pub fn has_coordinates(&self) -> bool {
        self.rounds > 1
    }

    pub fn tick(&mut self, now: Time, local: &mut Local, is_gossiping: bool) {
        if now < self.next_round {
            return;
        }
        if self.rounds > 0 {
            local.table.update_coordinates(local.random.of(Mechanism::Coordinates));
            // If no other peer has coordinates yet, this one becomes the origin.
            let new = *local.table.locator.coordinates.get_or_insert_default();
            let is_off =
                |old: Coordinates| old.apart(&new) + (old.height - new.height).abs() > NOTABLE_MOVE_MS;
            if local.own.current().coordinates.is_none_or(is_off) {
                local.own.update(now, |advert| advert.coordinates = Some(new));
            }
        }
        // Without gossip, only a pong tells where a peer now is, and while a swarm starts they all still move.
        let least = if is_gossiping || self.rounds >= EAGER_ROUNDS { 1 } else { EAGER_SAMPLES };
        let locator = &local.table.locator;
        let unsampled = || local.table.live().filter(|advert| !locator.has_sample(advert.contact.id));
        let mut targets = unsampled().sample(
            local.random.of(Mechanism::Coordinates),
            ENOUGH_SAMPLES.saturating_sub(locator.samples()).max(least),
        );
        let distance = |advert: &Advert| Coordinates::round_trip_ms(locator.coordinates, advert.coordinates);
        let choices = unsampled().sample(local.random.of(Mechanism::Coordinates), NEAR_CHOICES);
        targets.extend(choices.into_iter().min_by(|a, b| distance(a).total_cmp(&distance(b))));
        let mut targets: Vec<Contact> = targets.into_iter().map(|advert| advert.contact.clone()).collect();
        targets.sort_by_key(|contact| contact.id);
        targets.dedup();
        targets.iter().for_each(|contact| local.introduce(now, contact));

        self.rounds += 1;
        self.next_round = now + self.pause;
        self.pause = (self.pause * 3 / 2).min(COORDINATES_PERIOD);
    }
}
