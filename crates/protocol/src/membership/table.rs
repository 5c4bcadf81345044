//! The membership table: the newest advert that a node has of each peer, and which peers are reported down.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use rustc_hash::FxHashMap;

use super::coordinates::Locator;
use super::filter::Fingerprint;
use super::shard_contacts::{ShardContact, ShardContacts};
use super::signatures::SignatureChecks;
use crate::limits::*;
use crate::placement::blocks_with_fewer;
use crate::time::{from_ms, to_ms};
use crate::*;

/// The table's bound, at which it still fits one frame. See [`Membership::make_room`] for what happens when it is full.
const MAX_ENTRIES: usize = 2048;
/// A block with fewer holders is *thin*: one fault may leave it with no holder, or with no room.
const ENOUGH_HOLDERS: u16 = 4;

/// What one node knows of the peers in its shard, and of a few peers outside it.
pub(crate) struct Membership {
    me: NodeId,
    model: u64,
    blocks: u16,
    shard: Shard,
    entries: FxHashMap<NodeId, Entry>,
    /// The last adverts of peers that expired while down or gone. They stop a replayed advert from reviving a dead
    /// peer. When the map is full it is emptied.
    tombstones: FxHashMap<NodeId, Arc<Advert>>,
    pub(super) shard_contacts: ShardContacts,
    /// Blocks whose holders are taken in from any shard, and until when.
    sought: (Span, Time),
    /// A client takes any report of a failure from a peer that it has asked. Peers are warier:
    /// see [`Membership::merge_same_version`].
    is_client: bool,
    signatures: SignatureChecks,
    /// The earliest time of the next [`Update::AskPeer`].
    next_question: Time,
    /// The table is full and has no entry that hearsay could displace, so it is not searched for one until then.
    closed_until: Time,
    pub(super) locator: Locator,
    /// How late this node's own timers fire.
    pub(super) lag: Duration,
}

/// What is known of one peer.
pub(crate) struct Entry {
    pub advert: Arc<Advert>,
    issued: Time,
    /// The version that `advert` replaced, which others may still be passing on.
    previous_version: u64,
    /// When a probe of the peer failed, here or elsewhere. A newer advert or any word from the peer clears it.
    down_since: Option<Time>,
    /// The peer has answered since it was reported down, but others keep that report until they see a newer advert.
    awaits_refutation: bool,
    /// The advert came from the peer itself, or its signature was checked.
    is_verified: bool,
    /// The advert came from the DHT, and the peer has not been heard from since.
    is_from_dht: bool,
    /// When the peer itself last sent something.
    heard: Option<Time>,
    /// When the latest ping that the peer has answered was sent.
    answered_ping: Option<Time>,
    round_trip: Option<Duration>,
}

/// Where an advert comes from.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Origin {
    /// From its own peer, over an authenticated connection.
    FirstHand,
    /// From any other node.
    Gossip,
    /// From the DHT, which has checked its signature.
    Dht,
}

/// What an advert did to the table.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Update {
    /// Nothing that others need to hear at once.
    Minor,
    /// The peer is new, has another span, state or address, or has gone down or come back.
    Major,
    /// The advert is older than the last one of a peer that was thought dead. Either it is a replay, or the peer is
    /// back with its clock set back. Only the peer can tell which, so it should be pinged.
    AskPeer(Contact),
    /// The peer is said to be down, but the report is old or the peer has been slandered. The table
    /// does not believe that without a probe.
    DoubtfulReport(GossipEntry),
}

impl Entry {
    pub fn is_down(&self) -> bool {
        self.down_since.is_some()
    }

    /// Whether the peer is believed to be in the swarm.
    pub fn is_live(&self) -> bool {
        !self.is_down() && self.advert.state != PeerState::Gone
    }

    /// Whether the peer is believed to take sessions.
    pub fn is_serving(&self) -> bool {
        !self.is_down() && self.advert.state == PeerState::Serving
    }

    pub(super) fn to_gossip(&self, now: Time) -> GossipEntry {
        let down_for_ms = self.down_since.map(|since| (now - since).as_millis() as u32);
        GossipEntry { down_for_ms, ..GossipEntry::aged(self.advert.clone(), now - self.issued) }
    }

    pub(super) fn is_in(&self, filter: &AdvertFilter) -> bool {
        filter.contains(Fingerprint::new(self.advert.contact.id, self.advert.version, self.is_down()))
    }

    fn is_fresh(&self, now: Time) -> bool {
        now - self.issued < ADVERT_LIFETIME
    }
}

/// Reading the table.
impl Membership {
    pub fn advert(&self, id: NodeId) -> Option<&Arc<Advert>> {
        self.get(id).map(|entry| &entry.advert)
    }

    /// The peers that are believed to be in the swarm.
    pub fn live(&self) -> impl Iterator<Item = &Arc<Advert>> {
        self.entries().filter(|entry| entry.is_live()).map(|entry| &entry.advert)
    }

    /// The peers that are believed to take sessions.
    pub fn serving(&self) -> impl Iterator<Item = &Arc<Advert>> {
        self.entries().filter(|entry| entry.is_serving()).map(|entry| &entry.advert)
    }

    /// The serving peers that hold some of `span`.
    pub fn holders(&self, span: Span) -> impl Iterator<Item = &Arc<Advert>> {
        self.serving().filter(move |advert| advert.span.overlaps(span))
    }

    /// Every peer whose advert names some of `span`, also if it is loading, leaving or reported down.
    pub fn possible_holders(&self, span: Span) -> impl Iterator<Item = &Arc<Advert>> {
        self.entries().map(|entry| &entry.advert).filter(move |advert| advert.span.overlaps(span))
    }

    pub fn is_reported_down(&self, id: NodeId) -> bool {
        self.get(id).is_some_and(Entry::is_down)
    }

    /// Whether the peer has answered a ping that was sent at `sent` or later. Its advert is then at least that recent.
    pub fn has_answered_ping(&self, id: NodeId, sent: Time) -> bool {
        self.get(id).is_some_and(|entry| entry.answered_ping >= Some(sent))
    }

    /// This node's own network coordinates, once it has measured some round trips.
    pub fn coordinates(&self) -> Option<Coordinates> {
        self.locator.coordinates
    }

    /// The round trip from this node to a peer: measured, or else computed from coordinates, or else a long one.
    pub fn round_trip(&self, id: NodeId) -> Duration {
        let computed = |entry: &Entry| Some(self.coordinates()?.round_trip(&entry.advert.coordinates?));
        let known = self.get(id).and_then(|entry| entry.round_trip.or_else(|| computed(entry)));
        known.unwrap_or_else(|| UNKNOWN_ROUND_TRIP.max(self.locator.median_round_trip()))
    }

    /// The longest round trip to a peer that counts as being in this node's region.
    pub(super) fn near_round_trip(&self) -> Duration {
        // A node's height is half of its shortest round trip.
        self.coordinates().map_or(Duration::MAX, |own| from_ms(4.0 * own.height + 10.0))
    }

    /// How long to wait for a peer's answer, allowing for a dial.
    pub fn answer_timeout(&self, id: NodeId) -> Duration {
        self.dial_and_answer_time(id) + ANSWER_SLACK + 2 * self.lag
    }

    pub(super) fn dial_and_answer_time(&self, id: NodeId) -> Duration {
        match self.advert(id).and_then(|advert| advert.circuit) {
            None => self.round_trip(id) * 5 / 2,
            // The relay has to be dialed first, and then the peer through it.
            Some(circuit) => (self.round_trip(id) + from_ms(circuit.round_trip_ms.into())) * 8,
        }
    }

    pub fn footprint(&self) -> Footprint {
        Footprint::of::<(NodeId, Entry)>(self.entries.capacity())
            + Footprint::of::<Advert>(self.adverts_kept())
            + Footprint::of::<(NodeId, Advert)>(self.tombstones.len())
    }

    pub fn adverts_kept(&self) -> usize {
        self.entries.len() + self.shard_contacts.len()
    }

    pub fn get(&self, id: NodeId) -> Option<&Entry> {
        self.entries.get(&id)
    }

    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values()
    }

    /// The live peers that only the DHT vouches for.
    pub(super) fn only_in_dht(&self) -> impl Iterator<Item = &Contact> {
        self.entries()
            .filter(|entry| entry.is_from_dht && !entry.is_down())
            .map(|entry| &entry.advert.contact)
    }

    /// A filter of what the table has: of the holders of `within`, or of all peers.
    pub(super) fn filter(
        &self,
        now: Time,
        within: Option<Span>,
        own: Option<&Advert>,
        rng: &mut Rng,
    ) -> AdvertFilter {
        let mut items = Vec::with_capacity(2 * self.entries.len());
        items.extend(own.map(|own| Fingerprint::new(self.me, own.version, false)));
        for (&id, entry) in &self.entries {
            if within.is_none_or(|span| span.overlaps(entry.advert.span)) && entry.is_fresh(now) {
                items.push(Fingerprint::new(id, entry.advert.version, false));
                // What this entry supersedes is listed too, or a partner that is behind would send it.
                if entry.is_down() {
                    items.push(Fingerprint::new(id, entry.advert.version, true));
                }
                if now - entry.issued < GOSSIP_ROTATION_PERIOD + GOSSIP_TIMEOUT {
                    items.push(Fingerprint::new(id, entry.previous_version, false));
                }
            }
        }
        AdvertFilter::new(&items, rng.random())
    }
}

/// Taking in adverts and signs of life.
impl Membership {
    pub(super) fn new(config: &NodeConfig, is_client: bool) -> Membership {
        Membership {
            me: config.id,
            model: config.model.id,
            blocks: config.model.blocks,
            shard: Shard::ALL,
            entries: FxHashMap::default(),
            tombstones: FxHashMap::default(),
            shard_contacts: ShardContacts::default(),
            sought: (Span::EMPTY, Time::ZERO),
            is_client,
            signatures: SignatureChecks::new(config),
            next_question: Time::ZERO,
            closed_until: Time::ZERO,
            locator: Locator::default(),
            lag: Duration::ZERO,
        }
    }

    /// Merges one advert into the table. Of two adverts of one peer the higher version wins, and at the same version a
    /// report that the peer is down wins.
    pub(super) fn merge(&mut self, now: Time, gossip: GossipEntry, origin: Origin) -> Update {
        let GossipEntry { advert, age_s, down_for_ms } = gossip;
        let (id, age) = (advert.contact.id, Duration::from_secs(age_s.into()));
        if id == self.me
            || advert.model != self.model
            || !advert.is_sane(self.blocks)
            || age >= ADVERT_LIFETIME
        {
            return Update::Minor;
        }
        let down_since = down_for_ms.map(|ms| now.saturating_sub(Duration::from_millis(ms.into())));
        if let Some(known) = self.entries.get(&id)
            && advert.version == known.advert.version
            && (origin != Origin::FirstHand || advert == known.advert)
        {
            return self.merge_same_version(now, id, down_since, origin);
        }

        self.verify_if_contradicted(now, &advert, origin);
        let last_known = match self.entries.get(&id) {
            Some(known) => {
                Some((known.advert.version, known.is_live())).filter(|last| last.0 > advert.version)
            }
            None => self
                .tombstones
                .get(&id)
                .map(|last| (last.version, false))
                .filter(|last| last.0 >= advert.version),
        };
        match last_known {
            // A peer that was thought dead is believed in person, whatever its version.
            Some((_, false)) if origin == Origin::FirstHand => {}
            Some((_, false)) if down_since.is_none() && self.may_be_back(now, &advert, age) => {
                self.next_question = now + PEER_TICK;
                return Update::AskPeer(advert.contact.clone());
            }
            Some(_) => return Update::Minor,
            None => {}
        }

        let known = self.entries.get(&id).map(|known| (&*known.advert, known.issued));
        let needs_check = origin == Origin::Gossip && self.signatures.is_due(now, &advert, known);
        if needs_check && !self.verify(now, &advert) {
            return Update::Minor;
        }
        let entry = Entry {
            issued: now.saturating_sub(age),
            previous_version: advert.version,
            down_since: down_since.filter(|_| self.is_client || !advert.is_slandered),
            awaits_refutation: false,
            is_verified: needs_check || origin != Origin::Gossip,
            is_from_dht: origin == Origin::Dht,
            heard: None,
            answered_ping: None,
            round_trip: None,
            advert,
        };
        self.insert(now, entry, origin)
    }

    /// Merges an advert that a DHT lookup returned.
    pub(super) fn merge_from_dht(&mut self, now: Time, advert: Arc<Advert>) -> Update {
        self.merge(now, GossipEntry::aged(advert, ADVERT_LIFETIME - DHT_ADVERT_TRUST), Origin::Dht)
    }

    /// Merges an advert that `from` has sent as its own. It also shows that `from` is alive.
    pub(super) fn merge_first_hand(&mut self, now: Time, from: NodeId, gossip: GossipEntry) -> Update {
        if gossip.advert.contact.id != from {
            return Update::Minor;
        }
        let was_down = self.is_reported_down(from);
        let update = self.merge(now, GossipEntry { down_for_ms: None, ..gossip }, Origin::FirstHand);
        self.mark_heard(now, from);
        if was_down { Update::Major } else { update }
    }

    /// What this node holds against a peer that has just sent `advert`: a report that it is down, or a higher version
    /// from before it died. Other nodes may hold the same, so the peer should be told and issue a newer advert.
    pub(super) fn obstacle_to(&self, now: Time, advert: &Advert) -> Option<GossipEntry> {
        let obstacle = match self.get(advert.contact.id) {
            Some(known) => Some(known).filter(|known| !known.is_live())?.to_gossip(now),
            None => GossipEntry::aged(self.tombstones.get(&advert.contact.id)?.clone(), ADVERT_LIFETIME),
        };
        obstacle.outranks(advert).then_some(obstacle)
    }

    /// Notes that the peer itself has sent something.
    pub(super) fn mark_heard(&mut self, now: Time, id: NodeId) {
        if let Some(entry) = self.entries.get_mut(&id) {
            entry.awaits_refutation |= entry.is_down();
            (entry.down_since, entry.is_from_dht, entry.heard) = (None, false, Some(now));
        }
    }

    /// Notes that a peer has failed to answer this node. True if it was not yet reported down.
    pub(super) fn mark_down(&mut self, now: Time, id: NodeId) -> bool {
        self.shard_contacts.forget(id);
        let entry = self.entries.get_mut(&id).filter(|entry| !entry.is_down());
        entry.map(|entry| entry.down_since = Some(now)).is_some()
    }

    /// Notes the answer to a ping. True if a second ping is needed to measure the round trip without a dial.
    pub(super) fn record_pong(&mut self, now: Time, advert: &Advert, sent: Time) -> bool {
        let id = advert.contact.id;
        if sent > now || !advert.is_sane(self.blocks) {
            return false;
        }
        if let Some(entry) = self.entries.get_mut(&id) {
            entry.answered_ping = entry.answered_ping.max(Some(sent));
        }
        self.smooth_round_trip(id, now - sent);
        if self.shard_contacts.record_ping(id, now - sent) {
            return true;
        }
        // Near contacts draw the shards' coordinates together. Far ones would only crowd out better samples.
        let is_landmark = self.entries.contains_key(&id) || now - sent <= self.near_round_trip();
        is_landmark && self.locator.record_ping(id, to_ms(now - sent), advert.coordinates)
    }

    /// Notes a round trip that included neither a dial nor work. It also shows that the peer is not down.
    pub(super) fn record_round_trip(&mut self, id: NodeId, took: Duration) {
        self.entries.entry(id).and_modify(|entry| entry.down_since = None);
        self.smooth_round_trip(id, took);
        self.locator.record(id, to_ms(took), None);
    }

    /// Fits this node's coordinates to the round trips that it has measured.
    pub(super) fn update_coordinates(&mut self, rng: &mut Rng) {
        self.locator.fit(|id| self.entries.get(&id)?.advert.coordinates, rng);
    }

    /// Forgets adverts that are too old. A node that has no fresh advert at all is cut off, and keeps the old ones to
    /// find its way back.
    pub(super) fn expire(&mut self, now: Time) {
        if !self.entries().any(|entry| entry.is_fresh(now)) {
            return;
        }
        for (id, entry) in self.entries.extract_if(|_, entry| !entry.is_fresh(now)) {
            if !entry.is_live() {
                if self.tombstones.len() == MAX_ENTRIES {
                    self.tombstones.clear();
                }
                self.tombstones.insert(id, entry.advert);
            }
        }
        self.shard_contacts.expire(now);
    }

    /// Checks an advert's signature. The first forgery also drops every other forgery from the table.
    pub(super) fn verify(&mut self, now: Time, advert: &Advert) -> bool {
        let is_genuine = self.signatures.is_genuine(advert);
        if !is_genuine && self.signatures.on_forgery(now) {
            self.entries.retain(|_, entry| {
                std::mem::replace(&mut entry.is_verified, true) || self.signatures.is_genuine(&entry.advert)
            });
        }
        is_genuine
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

    /// Whether an advert with an outdated version claims to have been issued since its peer was last seen.
    fn may_be_back(&self, now: Time, advert: &Advert, age: Duration) -> bool {
        let is_later = |known: &Entry| now.saturating_sub(age) > known.issued + GOSSIP_TIMEOUT;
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
            let Entry { heard, answered_ping, round_trip, .. } = *known;
            *known =
                Entry { previous_version: known.advert.version, heard, answered_ping, round_trip, ..new };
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
        let mut identities = FxHashMap::<&str, usize>::default();
        for entry in self.entries() {
            *identities.entry(entry.advert.contact.address.machine()).or_default() += 1;
        }
        let identities =
            |advert: &Advert| identities.get(advert.contact.address.machine()).copied().unwrap_or(0);
        let rank = |entry: &Entry| (entry.is_down(), identities(&entry.advert), entry.heard.is_none());
        let worst = self.entries.iter().map(|(&id, entry)| (rank(entry), id)).max();
        let newcomers_rank = (false, identities(newcomer) + 1, origin != Origin::FirstHand);
        if worst.is_some_and(|(rank, _)| rank <= (false, 1, true)) {
            self.closed_until = now + GOSSIP_PERIOD;
        }
        worst.is_some_and(|(rank, id)| rank > newcomers_rank && self.entries.remove(&id).is_some())
    }

    /// Queues only ever lengthen a round trip, so the estimate falls at once and rises slowly.
    fn smooth_round_trip(&mut self, id: NodeId, took: Duration) {
        if let Some(entry) = self.entries.get_mut(&id) {
            entry.round_trip = Some(entry.round_trip.map_or(took, |old| took.min((old * 3 + took) / 4)));
        }
    }
}

/// Shards. The table holds all of this node's shard, and *outsiders* from other shards for blocks that are short there.
impl Membership {
    pub(super) fn shard(&self) -> Shard {
        self.shard
    }

    /// The live peers of this node's own shard.
    pub(super) fn members(&self) -> impl Iterator<Item = &Arc<Advert>> {
        self.entries_of(self.shard).filter(|(_, entry)| entry.is_live()).map(|(_, entry)| &entry.advert)
    }

    /// The nearest of `choices` random members that pass `test`.
    pub(super) fn near_member(
        &self,
        choices: usize,
        test: impl Fn(&Advert) -> bool,
        rng: &mut Rng,
    ) -> Option<&Arc<Advert>> {
        let sample = self.members().filter(|advert| test(advert)).sample(rng, choices);
        // Noise breaks ties, since a sample of a small swarm always comes in the same order.
        let distance =
            |advert: &Advert| self.round_trip(advert.contact.id).mul_f32(rng.random_range(1.0..1.5));
        let distances: Vec<_> = sample.iter().map(|advert| &***advert).map(distance).collect();
        sample.into_iter().zip(distances).min_by_key(|&(_, distance)| distance).map(|(advert, _)| advert)
    }

    /// One contact in each other shard, in random order, and a near one where that is known.
    pub(super) fn contact_per_shard(&self, rng: &mut Rng) -> Vec<&ShardContact> {
        self.shard_contacts.one_per_shard(self.shard.depth(), self.near_round_trip(), rng)
    }

    pub(super) fn entries_of(&self, shard: Shard) -> impl Iterator<Item = (&NodeId, &Entry)> {
        self.entries.iter().filter(move |&(&id, _)| shard.contains(id))
    }

    /// How many peers `shard` has, counting those that have only just gone.
    pub(super) fn size_of(&self, now: Time, shard: Shard) -> usize {
        let counts =
            |entry: &Entry| entry.is_live() || now - entry.down_since.unwrap_or(entry.issued) < SHARD_GRACE;
        self.entries_of(shard).filter(|(_, entry)| counts(entry)).count()
    }

    /// Makes this node's shard the one it has in a swarm that was halved `depth` times.
    pub(super) fn set_depth(&mut self, now: Time, depth: u8) {
        if depth != self.shard.depth() {
            self.shard = Shard::of(self.me, depth);
            for gossip in self.shard_contacts.take(now, self.shard) {
                self.merge(now, gossip, Origin::Gossip);
            }
        }
    }

    /// Drops the outsiders that hold none of the blocks in `thin`. Some remain as contacts in their shards.
    pub(super) fn drop_outsiders(&mut self, thin: &[Span]) {
        let shard = self.shard;
        let is_needed = |entry: &Entry| thin.iter().any(|span| span.overlaps(entry.advert.span));
        for (_, entry) in self.entries.extract_if(|&id, entry| !shard.contains(id) && !is_needed(entry)) {
            self.shard_contacts.offer(
                &entry.advert,
                entry.issued,
                entry.is_serving(),
                Origin::Gossip,
                shard.depth(),
            );
        }
    }

    /// Takes in any outsider that holds some of `span`, for as long as other shards may take to answer.
    pub(super) fn seek_outsiders(&mut self, now: Time, span: Span) {
        self.sought = (span, now + GOSSIP_SPREAD_TIME);
    }

    /// The runs of blocks that are thin in this node's own shard.
    pub(super) fn thin_blocks(&self) -> Vec<Span> {
        let serving = self.members().filter(|advert| advert.state == PeerState::Serving);
        blocks_with_fewer(ENOUGH_HOLDERS, Span::new(0, self.blocks), serving.map(|advert| advert.span))
    }

    fn needs_outsider(&self, now: Time, advert: &Advert) -> bool {
        let is_thin_among = |holders: &mut dyn Iterator<Item = &Arc<Advert>>| {
            !blocks_with_fewer(ENOUGH_HOLDERS, advert.span, holders.map(|holder| holder.span)).is_empty()
        };
        match advert.state {
            _ if now < self.sought.1 && self.sought.0.overlaps(advert.span) => true,
            PeerState::Serving => is_thin_among(&mut self.serving()),
            // While a swarm starts nobody serves yet, so a loading peer is compared with the others that load.
            PeerState::Loading | PeerState::Draining => is_thin_among(&mut self.live()),
            PeerState::Gone => false,
        }
    }
}
