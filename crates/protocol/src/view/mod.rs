//! What one node believes of the others.

mod abroad;
mod crowd;
mod notary;
mod reach;
mod record;

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;

use self::abroad::Abroad;
pub(crate) use self::abroad::SIGNPOSTS_A_CELL;
use self::notary::Notary;
pub(crate) use self::notary::VERSION_SLACK_MS;
use self::record::Record;
use crate::compass::Compass;
use crate::strain::Strain;
use crate::time::{from_ms, to_ms};
use crate::{Card, Cell, Contact, Dice, Footprint, News, NodeConfig, NodeId, PeerState, Place, Span, Time};

/// When it is full, see [`View::make_room`]. All of it fits one frame.
const MOST_ENTRIES: usize = 2048;
/// An answer this recent outweighs a rumour of silence.
const FIRST_HAND: Duration = Duration::from_secs(3);
/// A peer that answered this recently is taken to be connected still.
const CONNECTED: Duration = Duration::from_secs(40);
/// For a peer that is neither measured nor placed: a round trip across the world.
const STRANGER_ROUND_TRIP: Duration = Duration::from_millis(300);
/// Beyond the round trips, for queues at either end.
const ANSWER_SLACK: Duration = Duration::from_millis(300);

/// The newest card of each peer in this node's cell, and of a few foreigners from others.
pub(crate) struct View {
    me: NodeId,
    model: u64,
    blocks: u16,
    entries: FxHashMap<NodeId, Entry>,
    /// Counts changes, so that a survey can leave out what its asker knows.
    cursor: u64,
    pub compass: Compass,
    /// How far its own lateness colours what it hears.
    pub strain: Strain,
    cell: Cell,
    pub abroad: Abroad,
    /// Blocks whose holders are welcome from any cell, and until when.
    sought: (Span, Time),
    notary: Notary,
    pub record: Record,
}

pub(crate) struct Entry {
    pub card: Arc<Card>,
    /// It did not answer, here or elsewhere, since it issued this card.
    pub silent: bool,
    /// The card came from its peer, or its signature was checked.
    is_checked: bool,
    /// Its card came from the DHT, and it has not answered since.
    is_only_read: bool,
    issued: Time,
    changed: u64,
    answered: Option<Time>,
    /// The first answer of the present run of them.
    connected: Time,
    round_trip: Option<Duration>,
}

impl Entry {
    /// Whether it is believed to take sessions.
    pub fn is_serving(&self) -> bool {
        !self.silent && self.card.state == PeerState::Serving
    }

    /// When it last answered, if it has its blocks still, even as it is about to go.
    pub fn answered_as_holder(&self) -> Option<Time> {
        self.answered.filter(|_| self.card.state != PeerState::Loading)
    }

    /// Whether a message to it would go without a dial.
    pub fn is_connected(&self, now: Time) -> bool {
        self.answered.is_some_and(|at| now - at <= CONNECTED)
    }

    pub fn news(&self, now: Time) -> News {
        let age_s = (now - self.issued).as_secs_f32().ceil() as u8;
        News { card: self.card.clone(), age_s, silent: self.silent }
    }
}

impl View {
    pub fn new(config: &NodeConfig) -> View {
        View {
            me: config.id,
            model: config.model.id,
            blocks: config.model.blocks,
            notary: Notary::new(config),
            record: Record::default(),
            entries: FxHashMap::default(),
            cursor: 0,
            compass: Compass::default(),
            strain: Strain::default(),
            cell: Cell::ALL,
            abroad: Abroad::default(),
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
    pub fn live(&self) -> impl Iterator<Item = &Arc<Card>> {
        self.entries()
            .filter(|entry| !entry.silent && entry.card.state != PeerState::Gone)
            .map(|entry| &entry.card)
    }

    /// The peers that are believed to take sessions.
    pub fn serving(&self) -> impl Iterator<Item = &Arc<Card>> {
        self.entries().filter(|entry| entry.is_serving()).map(|entry| &entry.card)
    }

    pub fn footprint(&self) -> Footprint {
        Footprint::of::<(NodeId, Entry)>(self.entries.capacity())
            + Footprint::of::<Card>(self.cards_kept())
            + self.notary.footprint()
    }

    pub fn cards_kept(&self) -> usize {
        self.entries.len() + self.abroad.len()
    }

    pub fn cursor(&self) -> u64 {
        self.cursor
    }

    /// Takes hearsay. True if it changes who holds what, which is worth passing on at once.
    pub fn hear(&mut self, now: Time, news: News) -> bool {
        self.take(now, news, false)
    }

    fn take(&mut self, now: Time, news: News, is_first_hand: bool) -> bool {
        let News { mut card, age_s, silent } = news;
        let (id, age) = (card.contact.id, Duration::from_secs(age_s.into()));
        let mut is_checked = is_first_hand;
        match self.entries.get(&id) {
            Some(entry) if card.version < entry.card.version => {
                self.challenge(now, &card, is_first_hand);
                if self.entries.contains_key(&id) {
                    return false;
                }
            }
            Some(entry) if card.version == entry.card.version && (!is_first_hand || card == entry.card) => {
                let is_rumour = silent && !entry.silent && !entry.card.is_slandered;
                if !is_rumour || entry.answered.is_some_and(|at| now - at <= FIRST_HAND) {
                    return false;
                }
                (card, is_checked) = (entry.card.clone(), entry.is_checked);
            }
            _ => {}
        }
        if id == self.me || card.model != self.model || !card.is_sane(self.blocks) || age >= Card::LIFETIME {
            return false;
        }
        if !is_checked {
            let Some(was_checked) = self.vet(now, &card) else { return false };
            is_checked = was_checked;
        }
        let (silent, is_known) = (silent && !card.is_slandered, self.entries.contains_key(&id));
        let issued = Time::from_nanos(now.as_nanos().saturating_sub(age.as_nanos() as u64));
        if !self.cell.contains(id) {
            self.abroad.hear(card.clone(), issued, silent, is_first_hand, self.cell.depth());
            if !is_known && (silent || !self.wants_foreigner(now, &card)) {
                return false;
            }
        }
        if !is_known && !self.make_room(&card, is_first_hand) {
            return false;
        }
        let known = self.entries.get(&id);
        let role = |card: &Card| (card.span, card.state, card.next);
        let matters = known.is_none_or(|entry| {
            entry.silent != silent || role(&entry.card) != role(&card) || entry.card.contact != card.contact
        });
        let (answered, connected, round_trip) =
            known.map_or((None, now, None), |entry| (entry.answered, entry.connected, entry.round_trip));
        self.cursor += 1;
        self.entries.insert(
            id,
            Entry {
                card,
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

    /// Takes a card from the DHT, which does not say how old it is.
    pub fn read(&mut self, now: Time, card: Arc<Card>) {
        let (id, before) = (card.contact.id, self.cursor);
        self.hear(now, News { card, age_s: (Card::LIFETIME / 2).as_secs() as u8, silent: false });
        self.entries.entry(id).and_modify(|entry| entry.is_only_read |= entry.changed > before);
    }

    /// The peers that are believed to be there on the DHT's word alone.
    pub fn only_read(&self) -> impl Iterator<Item = &Contact> {
        self.entries().filter(|entry| entry.is_only_read && !entry.silent).map(|entry| &entry.card.contact)
    }

    /// Takes a card from the hand of `from`. True as for [`View::hear`].
    pub fn meet(&mut self, now: Time, from: NodeId, card: Arc<Card>) -> bool {
        let matters = card.contact.id == from && self.take(now, News { card, age_s: 0, silent: false }, true);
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
                self.compass.sound(id, to_ms(took));
            }
        }
    }

    /// A peer whose first answer has just come. That waited for a dial, so only a second will show the distance.
    pub fn unsounded(&self, now: Time, id: NodeId) -> Option<Contact> {
        let entry = self.get(id).filter(|entry| entry.connected == now && !self.compass.has_sounded(id))?;
        Some(entry.card.contact.clone())
    }

    /// Works out this node's place afresh.
    pub fn locate(&mut self, dice: &mut Dice) {
        self.compass.settle(|id| self.entries.get(&id)?.card.place, dice);
    }

    /// Notes that a peer did not answer. True if that is news.
    pub fn silence(&mut self, id: NodeId) -> bool {
        self.abroad.forget(id);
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
            let places = self.compass.place.zip(entry.card.place);
            places.map(|(mine, its)| from_ms(Place::round_trip_ms(Some(mine), Some(its))))
        };
        self.get(id)
            .and_then(|entry| entry.round_trip.or_else(|| computed(entry)))
            .unwrap_or(STRANGER_ROUND_TRIP)
    }

    /// How long to wait for a peer's answer. It may have to be dialled first.
    pub fn patience(&self, id: NodeId) -> Duration {
        let slack = ANSWER_SLACK + 2 * self.strain.slack();
        match self.get(id).and_then(|entry| entry.card.circuit) {
            None => self.round_trip(id) * 5 / 2 + slack,
            // Its host has to be dialled before it.
            Some(circuit) => (self.round_trip(id) + from_ms(circuit.round_trip_ms.into())) * 8 + slack,
        }
    }

    /// What has changed since a cursor, among the peers of some blocks or of all.
    pub fn changes(&self, now: Time, since: u64, within: Option<Span>) -> impl Iterator<Item = News> {
        // A cursor from the future was given out before a restart.
        let since = if since > self.cursor { 0 } else { since };
        self.entries()
            .filter(move |entry| {
                entry.changed > since && within.is_none_or(|span| span.overlaps(entry.card.span))
            })
            .map(move |entry| entry.news(now))
    }

    /// Forgets cards that have outlived their time. One that is cut off from all keeps them, to find its way back.
    pub fn expire(&mut self, now: Time) {
        self.record.expire(now);
        let is_fresh = |entry: &Entry| now - entry.issued < Card::LIFETIME;
        if self.entries().any(is_fresh) {
            self.entries
                .extract_if(|_, entry| !is_fresh(entry))
                .for_each(|(_, entry)| self.notary.bury(&entry));
            self.abroad.expire(now);
        }
    }
}
