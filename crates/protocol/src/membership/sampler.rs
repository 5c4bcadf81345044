//! How a peer finds its place: it times round trips to a few others, some at random and some nearby.

use std::time::Duration;

use rand::seq::IteratorRandom;

use crate::peer::Own;
use crate::*;

/// Enough to tell a handful of regions apart, before it chooses its blocks.
const FIRST_SOUNDINGS: usize = 12;
/// Two round trips across the world, to dial and ask, and one more to time.
const FIRST_WAIT: Duration = Duration::from_millis(1250);
/// The pause between soundings grows by half each time, up to this.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// Its advert is issued again once it is off by this many ms.
const NOTABLE_MOVE_MS: f32 = 3.0;
/// Its nearest of this many random peers is likely to be in its own region.
const NEAR_CHOICES: usize = 24;

pub(crate) struct Sounder {
    rounds: u32,
    pause: Duration,
    due: Time,
}

impl Sounder {
    pub fn new(now: Time) -> Sounder {
        Sounder { rounds: 0, pause: FIRST_WAIT, due: now }
    }

    /// Whether it knows its place about as well as it soon will.
    pub fn has_bearings(&self) -> bool {
        self.rounds > 1
    }

    pub fn tick(&mut self, now: Time, own: &mut Own) {
        if now < self.due {
            return;
        }
        own.membership.locate(&mut own.rng);
        if self.rounds > 0 {
            // With nobody placed to go by, somebody has to be the origin.
            let place = *own.membership.locator.coordinates.get_or_insert_default();
            let is_off =
                |old: Coordinates| old.apart(&place) + (old.height - place.height).abs() > NOTABLE_MOVE_MS;
            if own.advert.coordinates.is_none_or(is_off) {
                own.revise(now, |advert| advert.coordinates = Some(place));
            }
        }
        let strangers =
            || own.membership.live().filter(|advert| !own.membership.locator.has_sounded(advert.contact.id));
        let mut sounded =
            strangers().sample(&mut own.rng, if self.rounds == 0 { FIRST_SOUNDINGS } else { 1 });
        let distance =
            |advert: &Advert| Coordinates::round_trip_ms(own.advert.coordinates, advert.coordinates);
        let near = strangers().sample(&mut own.rng, NEAR_CHOICES).into_iter();
        sounded.extend(near.min_by(|a, b| distance(a).total_cmp(&distance(b))));
        for contact in sounded.into_iter().map(|advert| advert.contact.clone()).collect::<Vec<_>>() {
            own.ping(now, &contact);
        }
        self.rounds += 1;
        self.due = now + self.pause;
        self.pause = (self.pause * 3 / 2).min(LONGEST_PAUSE);
    }
}
