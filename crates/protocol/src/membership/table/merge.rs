//! Which adverts the table takes in, and which reports of failure it believes.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::{Entry, MAX_ENTRIES, Membership, Update};
use crate::limits::{ADVERT_LIFETIME, DHT_ADVERT_TRUST};
use crate::membership::advert::Origin;
use crate::{Advert, GossipEntry, NodeId, PeerState, Span, Time};

/// A peer takes another's report of a failure on trust only while it is this recent. A push reaches everyone sooner.
const REPORT_LIFETIME: Duration = Duration::from_secs(3);
/// A full table that has no entry worth dropping is not searched again for this long.
const FULL_TABLE_REST: Duration = Duration::from_secs(2);
/// Gossip tells the age of an advert to within this.
const ADVERT_AGE_ERROR: Duration = Duration::from_secs(10);
/// A peer takes the successor of an advert that it has for at most this old. Gossip brings it much sooner, and the age is not signed. It
/// is less than what the heartbeat leaves of an advert's lifetime.
const OLDEST_NEWS: Duration = Duration::from_secs(30);
/// A node asks at most one peer in this time whether it has come back with an older version.
const RETURN_QUESTION_SPACING: Duration = Duration::from_millis(250);

impl Membership {
    /// Merges one advert into the table. Of two adverts of one peer the higher version wins, and at the same version a
    /// report that the peer is down wins.
    pub(in crate::membership) fn merge(&mut self, now: Time, gossip: GossipEntry, origin: Origin) -> Update {
        let GossipEntry { advert, age_s, down_for_ms } = gossip;
        let (id, age) = (advert.contact.id, Duration::from_secs(age_s.into()));
        if id == self.me
            || advert.model != self.model
            || !advert.is_sane(self.blocks)
            || age >= ADVERT_LIFETIME
        {
            return Update::Minor;
        }
        let age =
            if origin == Origin::Gossip && !self.is_client { self.weigh_age(now, &advert, age) } else { age };
        let down_since = down_for_ms.map(|ms| now.saturating_sub(Duration::from_millis(ms.into())));
        if let Some(known) = self.entries.get(&id)
            && advert.version == known.advert.version
            && (origin != Origin::FirstHand || advert == known.advert)
        {
            return self.merge_same_version(now, id, down_since, origin);
        }

        self.verify_if_contradicted(now, &advert, origin);
        match self.superior_of(&advert) {
            // A peer that was thought dead is believed in person, whatever its version.
            Some(false) if origin == Origin::FirstHand => {}
            Some(false) if down_since.is_none() && self.may_be_back(now, &advert, age) => {
                self.next_question = now + RETURN_QUESTION_SPACING;
                return Update::AskPeer(advert.contact.clone());
            }
            Some(_) => return Update::Minor,
            None => {}
        }

        let is_rumour = origin == Origin::Gossip && self.rumours.has_synced && self.shard.contains(id);
        let down_since = down_since.filter(|_| self.is_client || !advert.is_slandered);
        let would_bring_peer = down_since.is_none()
            && self.entries.get(&id).is_none_or(|known| known.is_down() && known.rumoured.is_some());
        if is_rumour && would_bring_peer && !self.is_client && self.rumours.turns_down(now) {
            return Update::Rumour(advert.contact.clone());
        }

        let known = self.entries.get(&id).map(|known| (&*known.advert, known.issued));
        let needs_check = origin == Origin::Gossip && self.signatures.is_due(now, &advert, known);
        if needs_check && !self.verify(now, &advert) {
            return Update::Minor;
        }
        let entry = Entry {
            issued: now.saturating_sub(age),
            changed: Time::ZERO,
            vacated: (Span::EMPTY, Time::ZERO),
            previous_version: advert.version,
            down_since,
            awaits_refutation: false,
            is_verified: needs_check || origin != Origin::Gossip,
            is_from_dht: origin == Origin::Dht,
            rumoured: is_rumour.then_some(now),
            heard: None,
            source: None,
            answered_ping: None,
            round_trip: None,
            advert,
        };
        self.insert(now, entry, origin)
    }

    /// Merges an advert that a DHT lookup returned.
    pub(in crate::membership) fn merge_from_dht(&mut self, now: Time, advert: Arc<Advert>) -> Update {
        self.merge(now, GossipEntry::aged(advert, ADVERT_LIFETIME - DHT_ADVERT_TRUST), Origin::Dht)
    }

    /// Merges an advert that `from` has sent as its own. It also shows that `from` is alive.
    pub(in crate::membership) fn merge_first_hand(
        &mut self,
        now: Time,
        from: NodeId,
        gossip: GossipEntry,
    ) -> Update {
        if gossip.advert.contact.id != from {
            return Update::Minor;
        }
        let was_down = self.is_reported_down(from);
        let update = self.merge(now, GossipEntry { down_for_ms: None, ..gossip }, Origin::FirstHand);
        self.mark_heard(now, from);
        if was_down { Update::Major } else { update }
    }

    /// The age to believe of an advert from gossip. Anybody can get a peer's newest advert by a ping and pass it on as about to expire,
    /// and it would outrank the true word everywhere.
    fn weigh_age(&mut self, now: Time, advert: &Advert, age: Duration) -> Duration {
        match self.entries.get_mut(&advert.contact.id) {
            Some(known) if advert.version > known.advert.version => return age.min(OLDEST_NEWS),
            // The false age may have come first. No advert is older than one that it has replaced.
            Some(known) if known.is_live() && !known.is_fresh(now) => known.issued = now.saturating_sub(age),
            _ => {}
        }
        age
    }

    /// Takes an advert that the table has already, perhaps with a report that a probe of its peer failed.
    ///
    /// A true report reaches every peer within seconds. One that arrives later was probably held up behind a network
    /// cut, where each side reports the whole other side down. Peers do not take such a report on trust, or at the heal
    /// everybody would be down everywhere. Nor do they trust a report about a peer that has been slandered.
    fn merge_same_version(
        &mut self,
        now: Time,
        id: NodeId,
        down_since: Option<Time>,
        origin: Origin,
    ) -> Update {
        let entry = self.entries.get_mut(&id).expect("the version was compared with this entry's");
        if origin == Origin::Dht {
            entry.issued = entry.issued.max(now.saturating_sub(ADVERT_LIFETIME - DHT_ADVERT_TRUST));
        }
        match down_since {
            None => Update::Minor,
            Some(since) if entry.is_down() || entry.heard > Some(since) => Update::Minor,
            Some(since)
                if !self.is_client && (entry.advert.is_slandered || now - since > REPORT_LIFETIME) =>
            {
                Update::DoubtfulReport(GossipEntry {
                    down_for_ms: Some((now - since).as_millis() as u32),
                    ..entry.to_gossip(now)
                })
            }
            Some(_) => {
                entry.down_since = down_since;
                Update::Major
            }
        }
    }

    /// Whether the peer was live by the advert that outranks this one, if the table has or had such an advert.
    fn superior_of(&self, advert: &Advert) -> Option<bool> {
        match self.entries.get(&advert.contact.id) {
            Some(known) => (known.advert.version > advert.version).then(|| known.is_live()),
            None => self
                .tombstones
                .get(&advert.contact.id)
                .filter(|last| last.version >= advert.version)
                .map(|_| false),
        }
    }

    /// Whether an advert with an outdated version claims to have been issued since its peer was last seen.
    fn may_be_back(&self, now: Time, advert: &Advert, age: Duration) -> bool {
        let is_later = |known: &Entry| now.saturating_sub(age) > known.issued + ADVERT_AGE_ERROR;
        now >= self.next_question
            && advert.state != PeerState::Gone
            && self.get(advert.contact.id).is_none_or(is_later)
    }

    /// Checks the signature of a stored advert when one with a lower version casts doubt on it, and drops a forgery.
    fn verify_if_contradicted(&mut self, now: Time, lower: &Advert, origin: Origin) {
        let id = lower.contact.id;
        let Some(known) = self.entries.get_mut(&id).filter(|known| !known.is_verified) else { return };
        let Some(lead_ms) = known.advert.version.checked_sub(lower.version) else { return };
        let is_doubtful = origin == Origin::FirstHand
            || lead_ms > ADVERT_LIFETIME.as_millis() as u64
            || known.advert.state != PeerState::Serving && lower.state == PeerState::Serving;
        if is_doubtful {
            known.is_verified = true;
            let advert = known.advert.clone();
            if !self.verify(now, &advert) {
                self.entries.remove(&id);
            }
        }
    }

    fn insert(&mut self, now: Time, new: Entry, origin: Origin) -> Update {
        let id = new.advert.contact.id;
        self.tombstones.remove(&id);
        if !self.shard.contains(id) {
            self.shard_contacts.offer(&new.advert, new.issued, new.is_serving(), origin, self.shard.depth());
        }
        if let Some(known) = self.entries.get_mut(&id) {
            let is_major = known.awaits_refutation
                || known.is_down() != new.is_down()
                || !known.advert.has_same_role(&new.advert);
            let Entry { heard, source, answered_ping, round_trip, .. } = *known;
            let changed = if is_major { now } else { known.changed };
            let held = known.advert.span;
            let vacated =
                if held.is_empty() || new.advert.span.covers(held) { known.vacated } else { (held, now) };
            // A rumour that comes back is as new as it was the first time.
            let rumoured = if known.is_down() {
                known.rumoured.and(new.rumoured)
            } else {
                new.rumoured.and(known.rumoured)
            };
            *known = Entry {
                changed,
                vacated,
                rumoured,
                previous_version: known.advert.version,
                heard,
                source,
                answered_ping,
                round_trip,
                ..new
            };
            return if is_major { Update::Major } else { Update::Minor };
        }
        let is_wanted = self.shard.contains(id) || !new.is_down() && self.needs_outsider(now, &new.advert);
        if !is_wanted || !self.make_room(now, &new.advert, origin) {
            return Update::Minor;
        }
        self.entries.insert(id, new);
        Update::Major
    }

    /// In a full table, drops an entry that deserves its place less than `newcomer`: one that is down, one of the
    /// machine with the most identities, or, for a peer that has come in person, one that has never been heard from.
    fn make_room(&mut self, now: Time, newcomer: &Advert, origin: Origin) -> bool {
        if self.entries.len() < MAX_ENTRIES {
            return true;
        }
        if origin != Origin::FirstHand && now < self.closed_until {
            return false;
        }
        let mut identities = FxHashMap::<u64, usize>::default();
        for entry in self.entries() {
            *identities.entry(entry.advert.contact.address.machine()).or_default() += 1;
        }
        let identities =
            |advert: &Advert| identities.get(&advert.contact.address.machine()).copied().unwrap_or(0);
        let rank = |entry: &Entry| (entry.is_down(), identities(&entry.advert), entry.heard.is_none());
        let worst = self.entries.iter().map(|(&id, entry)| (rank(entry), id)).max();
        let newcomers_rank = (false, identities(newcomer) + 1, origin != Origin::FirstHand);
        if worst.is_some_and(|(rank, _)| rank <= (false, 1, true)) {
            self.closed_until = now + FULL_TABLE_REST;
        }
        worst.is_some_and(|(rank, id)| rank > newcomers_rank && self.entries.remove(&id).is_some())
    }
}
