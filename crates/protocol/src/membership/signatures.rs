//! Which adverts a view takes on trust.
//!
//! Every advert is signed, but a check costs as much as ten messages, and a node hears hundreds of adverts a second. So
//! it checks those that would do lasting harm if they were false, and a secret few of the rest. One forgery raises
//! the alarm: then it checks all that it has, and for a while all that it hears.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::table::{Entry, MOST_ENTRIES, Membership};
use crate::*;

const SPOT_CHECK_ONE_IN: u64 = 64;
const ALARM: Duration = Duration::from_secs(600);
/// Versions follow their peer's clock, in ms. An advert may be a heartbeat old when it is first met.
pub(crate) const VERSION_SLACK_MS: u64 = 45_000;

pub(crate) struct Notary {
    keys: Arc<dyn Keys>,
    /// Decides the spot checks.
    secret: u64,
    alarm_ends: Time,
    /// The last versions of peers that went. When it is full, all are forgotten.
    buried: FxHashMap<NodeId, u64>,
}

impl Notary {
    pub fn new(config: &NodeConfig) -> Notary {
        let secret = Seal::of_node(config).pass(config.id);
        Notary { keys: config.keys.clone(), secret, alarm_ends: Time::ZERO, buried: FxHashMap::default() }
    }

    /// Keeps an entry that expires from being brought back by a replay of its old adverts.
    pub fn bury(&mut self, entry: &Entry) {
        // A forgery could bury a peer for good, so the version must be its own.
        let has_gone = entry.silent || entry.advert.state == PeerState::Gone;
        if has_gone && (entry.is_checked || entry.advert.is_genuine(&*self.keys)) {
            if self.buried.len() == MOST_ENTRIES {
                self.buried.clear();
            }
            self.buried.insert(entry.advert.contact.id, entry.advert.version);
        }
    }

    pub fn footprint(&self) -> Footprint {
        Footprint::of::<(NodeId, u64)>(self.buried.len())
    }

    fn suspects(&self, now: Time, known: Option<&Entry>, advert: &Advert) -> bool {
        let is_drastic = |known: &Entry| {
            let expected = known.advert.version.saturating_add((now - known.issued).as_millis() as u64);
            known.advert.state == PeerState::Serving && !plays_same_part(&known.advert, advert)
                || advert.version > expected.saturating_add(VERSION_SLACK_MS)
        };
        let lot = xxh3_64_with_seed(&advert.signature.0[0], self.secret ^ advert.version);
        now < self.alarm_ends || lot.is_multiple_of(SPOT_CHECK_ONE_IN) || known.is_some_and(is_drastic)
    }
}

fn plays_same_part(a: &Advert, b: &Advert) -> bool {
    (a.span, a.state, a.is_slandered, &a.contact) == (b.span, b.state, b.is_slandered, &b.contact)
}

impl Membership {
    /// Weighs hearsay that is newer than what is known. `None` if it is false, and else whether it was checked.
    pub(crate) fn vet(&mut self, now: Time, advert: &Advert) -> Option<bool> {
        let known = self.entries.get(&advert.contact.id);
        let is_replay =
            || self.notary.buried.get(&advert.contact.id).is_some_and(|&last| advert.version <= last);
        if known.is_none() && is_replay() {
            return None;
        }
        let is_suspect = self.notary.suspects(now, known, advert);
        (!is_suspect || self.is_genuine(now, advert)).then_some(is_suspect)
    }

    /// Checks the known advert of a peer, if one with a lower version gives reason to: it is from the peer's own
    /// hand, or says something quite else.
    pub(crate) fn challenge(&mut self, now: Time, lower: &Advert, is_first_hand: bool) {
        let Some(known) = self.entries.get_mut(&lower.contact.id).filter(|known| !known.is_checked) else {
            return;
        };
        let is_far_ahead = known.advert.version - lower.version > Advert::LIFETIME.as_millis() as u64;
        if is_first_hand
            || is_far_ahead
            || known.advert.state != PeerState::Serving && lower.state == PeerState::Serving
        {
            let advert = known.advert.clone();
            known.is_checked = true;
            if !self.is_genuine(now, &advert) {
                self.entries.remove(&advert.contact.id);
            }
        }
    }

    /// Checks an advert's signature, and raises the alarm if it is false.
    pub fn is_genuine(&mut self, now: Time, advert: &Advert) -> bool {
        let Notary { keys, alarm_ends, .. } = &mut self.notary;
        if advert.is_genuine(&**keys) {
            return true;
        }
        if std::mem::replace(alarm_ends, now + ALARM) <= now {
            self.entries.retain(|_, entry| {
                std::mem::replace(&mut entry.is_checked, true) || entry.advert.is_genuine(&**keys)
            });
        }
        false
    }
}
