//! Finding out a crowd of invented peers, which probes alone would do only a few at a time.
//!
//! A *rumour* is a peer that gossip has brought, and that has never answered this node. Nearly all are true, so all are believed
//! until a node finds that those of a recent crowd do not answer.
//!
//! A peer then reports the whole crowd down, and for a while takes a new peer only in person or from the DHT. A true peer refutes that
//! as it would any report. A client may need any holder that there is, so it only puts the crowd and later rumours last.

use super::{Entry, Membership};
use crate::limits::{ADVERT_LIFETIME, RECENT_RUMOUR, RUMOUR_WARINESS};
use crate::*;

/// Probes soon find fewer invented peers than this one by one.
const CROWD: usize = 16;
/// So many recent rumours must have been silent, and more than have answered.
const ENOUGH_SILENT: u32 = 2;
/// A node that has turned down so many rumours stays wary. Honest peers do not join so fast.
const FLOOD: u32 = 256;

#[derive(Default)]
pub(super) struct Rumours {
    /// The first sync brings a swarm that was there before, so nothing is a rumour until then.
    pub has_synced: bool,
    /// How many recent rumours have been silent, and how many have answered, each since `counted_from`.
    silent: u32,
    answered: u32,
    counted_from: Time,
    wary_until: Time,
    turned_down: u32,
    /// When the oldest rumour of the crowd may have come.
    crowd_since: Time,
}

impl Rumours {
    /// Whether a rumour is turned down now.
    pub fn turns_down(&mut self, now: Time) -> bool {
        let is_wary = now < self.wary_until;
        self.turned_down += u32::from(is_wary);
        if self.turned_down >= FLOOD {
            (self.wary_until, self.turned_down) = (now + RUMOUR_WARINESS, 0);
        }
        is_wary
    }

    fn count(&mut self, now: Time, is_silent: bool) {
        if now - self.counted_from >= RECENT_RUMOUR {
            (self.silent, self.answered, self.counted_from) = (0, 0, now);
        }
        *if is_silent { &mut self.silent } else { &mut self.answered } += 1;
    }
}

impl Entry {
    fn is_recent_rumour(&self, now: Time) -> bool {
        self.rumoured.is_some_and(|since| now - since < RECENT_RUMOUR)
    }
}

impl Membership {
    /// Notes that the table has had a whole shard from a peer.
    pub(in crate::membership) fn on_synced(&mut self) {
        self.rumours.has_synced = true;
    }

    /// Notes that a peer exists.
    pub(in crate::membership) fn bear_out(&mut self, now: Time, id: NodeId) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        if entry.is_recent_rumour(now) {
            self.rumours.count(now, false);
        }
        entry.rumoured = None;
    }

    /// Whether a peer came with or after a crowd that seems invented, and has not answered since.
    pub fn may_be_invented(&self, now: Time, id: NodeId) -> bool {
        now < self.rumours.wary_until
            && self.get(id).is_some_and(|entry| entry.rumoured >= Some(self.rumours.crowd_since))
    }

    /// Notes that a peer has not answered this node.
    pub(in crate::membership) fn on_silent(&mut self, now: Time, id: NodeId) {
        if !self.get(id).is_some_and(|entry| entry.is_recent_rumour(now)) {
            return;
        }
        self.rumours.count(now, true);
        let is_in_crowd = |entry: &Entry| entry.is_recent_rumour(now) && !entry.is_down();
        if self.rumours.silent < ENOUGH_SILENT.max(self.rumours.answered + 1)
            || self.entries().filter(|entry| is_in_crowd(entry)).count() < CROWD
        {
            return;
        }
        tracing::debug!("a crowd of new peers does not answer");
        if now >= self.rumours.wary_until {
            self.rumours.crowd_since = now.saturating_sub(RECENT_RUMOUR);
        }
        if self.is_client {
            self.rumours.wary_until = now + ADVERT_LIFETIME;
        } else {
            self.rumours.wary_until = now + RUMOUR_WARINESS;
            self.entries.values_mut().filter(|it| is_in_crowd(it)).for_each(|it| it.down_since = Some(now));
        }
    }
}
