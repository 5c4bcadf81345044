//! What one node believes of the others.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::coordinates::Locator;
use super::record::Record;
use super::shard_contacts::ShardContacts;
use super::signatures::Notary;
use crate::strain::Strain;
use crate::time::{from_ms, to_ms};
use crate::{
    Advert, Contact, Coordinates, Footprint, GossipEntry, NodeConfig, NodeId, PeerState, Rng, Shard, Span,
    Time,
};

/// When it is full, see [`Membership::make_room`]. All of it fits one frame.
pub(super) const MOST_ENTRIES: usize = 2048;
/// An answer this recent outweighs a rumour of silence.
const FIRST_HAND: Duration = Duration::from_secs(3);
/// A peer that answered this recently is taken to be connected still.
const CONNECTED: Duration = Duration::from_secs(40);
/// For a peer that is neither measured nor placed: a round trip across the world.
const STRANGER_ROUND_TRIP: Duration = Duration::from_millis(300);
/// Beyond the round trips, for queues at either end.
const ANSWER_SLACK: Duration = Duration::from_millis(300);

/// The newest advert of each peer in this node's shard, and of a few foreigners from others.
pub(crate) struct Membership {
    pub(super) me: NodeId,
    pub(super) model: u64,
    pub(super) blocks: u16,
    pub(super) entries: FxHashMap<NodeId, Entry>,
    /// Counts changes, so that a survey can leave out what its asker knows.
    cursor: u64,
    pub locator: Locator,
    /// How far its own lateness colours what it hears.
    pub strain: Strain,
    pub(super) shard: Shard,
    pub shard_contacts: ShardContacts,
    /// Blocks whose holders are welcome from any shard, and until when.
    pub(super) sought: (Span, Time),
    pub(super) notary: Notary,
    pub record: Record,
}

pub(crate) struct Entry {
    pub advert: Arc<Advert>,
    /// It did not answer, here or elsewhere, since it issued this advert.
    pub silent: bool,
    /// The advert came from its peer, or its signature was checked.
    pub(super) is_checked: bool,
    /// Its advert came from the DHT, and it has not answered since.
    is_only_read: bool,
    pub(super) issued: Time,
    changed: u64,
    pub(super) answered: Option<Time>,
    /// The first answer of the present run of them.
    connected: Time,
    round_trip: Option<Duration>,
}

impl Entry {
    /// Whether it is believed to take sessions.
    pub fn is_serving(&self) -> bool {
        !self.silent && self.advert.state == PeerState::Serving
    }

    /// When it last answered, if it has its blocks still, even as it is about to go.
    pub fn answered_as_holder(&self) -> Option<Time> {
        self.answered.filter(|_| self.advert.state != PeerState::Loading)
    }

    /// Whether a message to it would go without a dial.
    pub fn is_connected(&self, now: Time) -> bool {
        self.answered.is_some_and(|at| now - at <= CONNECTED)
    }

    pub fn news(&self, now: Time) -> GossipEntry {
        let age_s = (now - self.issued).as_secs_f32().ceil() as u8;
        GossipEntry { advert: self.advert.clone(), age_s, silent: self.silent }
    }
}

impl Membership {
    pub fn new(config: &NodeConfig) -> Membership {
        Membership {
            me: config.id,
            model: config.model.id,
            blocks: config.model.blocks,
            notary: Notary::new(config),
            record: Record::default(),
            entries: FxHashMap::default(),
            cursor: 0,
            locator: Locator::default(),
            strain: Strain::default(),
            shard: Shard::ALL,
            shard_contacts: ShardContacts::default(),
            sought: (Span::EMPTY, Time::ZERO),
        }
    }

    pub fn get(&self, id: NodeId) -> Option<&Entry> {
        self.entries.get(&id)
    }

    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values()
    }

    /// The peers that are believed to be there.
    pub fn live(&self) -> impl Iterator<Item = &Arc<Advert>> {
        self.entries()
            .filter(|entry| !entry.silent && entry.advert.state != PeerState::Gone)
            .map(|entry| &entry.advert)
    }

    /// The peers that are believed to take sessions.
    pub fn serving(&self) -> impl Iterator<Item = &Arc<Advert>> {
        self.entries().filter(|entry| entry.is_serving()).map(|entry| &entry.advert)
    }

    pub fn footprint(&self) -> Footprint {
        Footprint::of::<(NodeId, Entry)>(self.entries.capacity())
            + Footprint::of::<Advert>(self.adverts_kept())
            + self.notary.footprint()
    }

    pub fn adverts_kept(&self) -> usize {
        self.entries.len() + self.shard_contacts.len()
    }

    pub fn cursor(&self) -> u64 {
        self.cursor
    }

    /// Takes hearsay. True if it changes who holds what, which is worth passing on at once.
    pub fn hear(&mut self, now: Time, news: GossipEntry) -> bool {
        self.take(now, news, false)
    }

    fn take(&mut self, now: Time, news: GossipEntry, is_first_hand: bool) -> bool {
        let GossipEntry { mut advert, age_s, silent } = news;
        let (id, age) = (advert.contact.id, Duration::from_secs(age_s.into()));
        let mut is_checked = is_first_hand;
        match self.entries.get(&id) {
            Some(entry) if advert.version < entry.advert.version => {
                self.challenge(now, &advert, is_first_hand);
                if self.entries.contains_key(&id) {
                    return false;
                }
            }
            Some(entry)
                if advert.version == entry.advert.version && (!is_first_hand || advert == entry.advert) =>
            {
                let is_rumour = silent && !entry.silent && !entry.advert.is_slandered;
                if !is_rumour || entry.answered.is_some_and(|at| now - at <= FIRST_HAND) {
                    return false;
                }
                (advert, is_checked) = (entry.advert.clone(), entry.is_checked);
            }
            _ => {}
        }
        if id == self.me
            || advert.model != self.model
            || !advert.is_sane(self.blocks)
            || age >= Advert::LIFETIME
        {
            return false;
        }
        if !is_checked {
            let Some(was_checked) = self.vet(now, &advert) else { return false };
            is_checked = was_checked;
        }
        let (silent, is_known) = (silent && !advert.is_slandered, self.entries.contains_key(&id));
        let issued = Time::from_nanos(now.as_nanos().saturating_sub(age.as_nanos() as u64));
        if !self.shard.contains(id) {
            self.shard_contacts.hear(advert.clone(), issued, silent, is_first_hand, self.shard.depth());
            if !is_known && (silent || !self.wants_foreigner(now, &advert)) {
                return false;
            }
        }
        if !is_known && !self.make_room(&advert, is_first_hand) {
            return false;
        }
        let known = self.entries.get(&id);
        let role = |advert: &Advert| (advert.span, advert.state, advert.next);
        let matters = known.is_none_or(|entry| {
            entry.silent != silent
                || role(&entry.advert) != role(&advert)
                || entry.advert.contact != advert.contact
        });
        let (answered, connected, round_trip) =
            known.map_or((None, now, None), |entry| (entry.answered, entry.connected, entry.round_trip));
        self.cursor += 1;
        self.entries.insert(
            id,
            Entry {
                advert,
                silent,
                is_checked,
                is_only_read: false,
                issued,
                changed: self.cursor,
                answered,
                connected,
                round_trip,
            },
        );
        matters
    }

    /// Takes an advert from the DHT, which does not say how old it is.
    pub fn read(&mut self, now: Time, advert: Arc<Advert>) {
        let (id, before) = (advert.contact.id, self.cursor);
        self.hear(now, GossipEntry { advert, age_s: (Advert::LIFETIME / 2).as_secs() as u8, silent: false });
        self.entries.entry(id).and_modify(|entry| entry.is_only_read |= entry.changed > before);
    }

    /// The peers that are believed to be there on the DHT's word alone.
    pub fn only_read(&self) -> impl Iterator<Item = &Contact> {
        self.entries().filter(|entry| entry.is_only_read && !entry.silent).map(|entry| &entry.advert.contact)
    }

    /// Takes an advert from the hand of `from`. True as for [`Membership::hear`].
    pub fn meet(&mut self, now: Time, from: NodeId, advert: Arc<Advert>) -> bool {
        let matters = advert.contact.id == from
            && self.take(now, GossipEntry { advert, age_s: 0, silent: false }, true);
        self.answered(now, from, None);
        matters
    }

    /// Notes a sign of life, and when the question was put that it answers.
    pub fn answered(&mut self, now: Time, id: NodeId, asked: Option<Time>) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        if !entry.is_connected(now) {
            entry.connected = now;
        }
        (entry.silent, entry.is_only_read, entry.answered) = (false, false, Some(now));
        if let Some(asked) = asked {
            let took = now - asked;
            entry.round_trip = Some(entry.round_trip.map_or(took, |old| took.min((old * 3 + took) / 4)));
            // A question that had to wait for a dial says little of the distance.
            if asked >= entry.connected {
                self.locator.sound(id, to_ms(took));
            }
        }
    }

    /// A peer whose first answer has just come. That waited for a dial, so only a second will show the distance.
    pub fn unsounded(&self, now: Time, id: NodeId) -> Option<Contact> {
        let entry = self.get(id).filter(|entry| entry.connected == now && !self.locator.has_sounded(id))?;
        Some(entry.advert.contact.clone())
    }

    /// Works out this node's place afresh.
    pub fn locate(&mut self, rng: &mut Rng) {
        self.locator.settle(|id| self.entries.get(&id)?.advert.coordinates, rng);
    }

    /// Notes that a peer did not answer. True if that is news.
    pub fn silence(&mut self, id: NodeId) -> bool {
        self.shard_contacts.forget(id);
        let Some(entry) = self.entries.get_mut(&id).filter(|entry| !entry.silent) else { return false };
        self.cursor += 1;
        entry.silent = true;
        entry.changed = self.cursor;
        true
    }

    /// Notes that the connection to a peer broke, which may have been its end.
    pub fn on_lost(&mut self, id: NodeId) {
        self.entries.entry(id).and_modify(|entry| entry.answered = None);
    }

    /// The round trip to a peer, measured or else computed.
    pub fn round_trip(&self, id: NodeId) -> Duration {
        let computed = |entry: &Entry| {
            let places = self.locator.coordinates.zip(entry.advert.coordinates);
            places.map(|(mine, its)| from_ms(Coordinates::round_trip_ms(Some(mine), Some(its))))
        };
        self.get(id)
            .and_then(|entry| entry.round_trip.or_else(|| computed(entry)))
            .unwrap_or(STRANGER_ROUND_TRIP)
    }

    /// How long to wait for a peer's answer. It may have to be dialled first.
    pub fn patience(&self, id: NodeId) -> Duration {
        let slack = ANSWER_SLACK + 2 * self.strain.slack();
        match self.get(id).and_then(|entry| entry.advert.circuit) {
            None => self.round_trip(id) * 5 / 2 + slack,
            // Its host has to be dialled before it.
            Some(circuit) => (self.round_trip(id) + from_ms(circuit.round_trip_ms.into())) * 8 + slack,
        }
    }

    /// What has changed since a cursor, among the peers of some blocks or of all.
    pub fn changes(&self, now: Time, since: u64, within: Option<Span>) -> impl Iterator<Item = GossipEntry> {
        // A cursor from the future was given out before a restart.
        let since = if since > self.cursor { 0 } else { since };
        self.entries()
            .filter(move |entry| {
                entry.changed > since && within.is_none_or(|span| span.overlaps(entry.advert.span))
            })
            .map(move |entry| entry.news(now))
    }

    /// Forgets adverts that have outlived their time. One that is cut off from all keeps them, to find its way back.
    pub fn expire(&mut self, now: Time) {
        self.record.expire(now);
        let is_fresh = |entry: &Entry| now - entry.issued < Advert::LIFETIME;
        if self.entries().any(is_fresh) {
            self.entries
                .extract_if(|_, entry| !is_fresh(entry))
                .for_each(|(_, entry)| self.notary.bury(&entry));
            self.shard_contacts.expire(now);
        }
    }
}
