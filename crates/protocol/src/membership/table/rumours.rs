//! Finding out a crowd of invented peers, which probes alone would do only a few at a time.
//!
//! A *rumour* is a peer that gossip has brought, and that has never answered this node. Nearly all are true, so all are believed
//! until a node finds that those of a recent crowd do not answer.
//!
//! A peer pings a random few of the crowd, and a client goes by those that its sessions have tried.
//! A peer then reports the whole crowd down, and for a while takes a new peer only in person or from the DHT. A true peer refutes that
//! as it would any report. A client may need any holder that there is, so it only puts the crowd and later rumours last.

use std::time::Duration;

use super::{Entry, Membership};
use crate::limits::{ADVERT_LIFETIME, RECENT_RUMOUR};
use crate::{NodeId, Time};

/// Probes soon find fewer invented peers than this one by one.
const CROWD: usize = 16;
/// So many recent rumours must have been silent to a client, and more than have answered.
const ENOUGH_SILENT: u32 = 2;
/// A node that has turned down so many rumours stays wary. Honest peers do not join so fast.
const FLOOD: u32 = 256;
/// For this long after it has found a crowd to be invented, a peer takes no new one from gossip alone.
const RUMOUR_WARINESS: Duration = Duration::from_secs(60);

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

    /// The recent rumours that are not reported down, if they are a crowd.
    pub(in crate::membership) fn crowd(&self, now: Time) -> Vec<NodeId> {
        let recent = self.entries.iter().filter(|(_, it)| it.is_recent_rumour(now) && !it.is_down());
        let crowd: Vec<NodeId> = recent.map(|(&id, _)| id).collect();
        if crowd.len() < CROWD { Vec::new() } else { crowd }
    }

    /// Whether a peer has still not been heard from.
    pub(in crate::membership) fn is_rumour(&self, id: NodeId) -> bool {
        self.get(id).is_none_or(|entry| entry.rumoured.is_some())
    }

    /// For a peer: holds the crowd, as it was `since` and has grown, to be down.
    pub(in crate::membership) fn dismiss_crowd(&mut self, now: Time, since: Time) {
        tracing::debug!("a crowd of new peers does not answer");
        self.rumours.wary_until = now + RUMOUR_WARINESS;
        let crowd = self.entries.values_mut().filter(|it| it.is_recent_rumour(since) && !it.is_down());
        crowd.for_each(|entry| entry.down_since = Some(now));
    }

    /// For a peer: holds one of a silent crowd of callers to be down, and a rumour again if gossip should bring it back.
    pub(in crate::membership) fn dismiss_caller(&mut self, now: Time, id: NodeId) {
        self.mark_down(now, id);
        self.entries.entry(id).and_modify(|entry| entry.rumoured = Some(now));
    }

    /// For a client: notes that a peer has not answered.
    pub(in crate::membership) fn on_silent(&mut self, now: Time, id: NodeId) {
        if !self.get(id).is_some_and(|entry| entry.is_recent_rumour(now)) {
            return;
        }
        self.rumours.count(now, true);
        if self.rumours.silent >= ENOUGH_SILENT.max(self.rumours.answered + 1) && !self.crowd(now).is_empty()
        {
            tracing::debug!("a crowd of new peers does not answer");
            if now >= self.rumours.wary_until {
                self.rumours.crowd_since = now.saturating_sub(RECENT_RUMOUR);
            }
            self.rumours.wary_until = now + ADVERT_LIFETIME;
        }
    }
}
