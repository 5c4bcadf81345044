//! A peer's part in membership: it publishes the peer's advert, keeps its table fresh, and answers other nodes.
//!
//! | part | job |
//! | --- | --- |
//! | [`own_advert`] | decides when a change of the advert is worth publishing, and refutes false reports |
//! | [`dht`] | writes the advert to the DHT, and reads the DHT when gossip is off or fails |
//! | [`gossip`] | syncs with a few partners, and pushes urgent changes to them |
//! | [`probes`] | pings a few peers, so that every failure is noticed by somebody |
//! | [`holder_check`] | pings a holder of each block, if there is no gossip to tell of a hole |
//! | [`crowd_check`] | pings a few of a crowd of new peers, in case it is invented |
//! | [`callers`] | does the same for a crowd that has come in person from one address |
//! | [`proofs`] | challenges other holders of the peer's blocks to compute them |
//! | [`sampler`] | measures round trips for the peer's network coordinates |
//! | [`resharding`] | splits and merges the peer's shard, and keeps in touch with other shards |
//! | [`answers`] | answers syncs |

mod answers;
mod callers;
mod crowd_check;
mod dht;
mod gossip;
mod holder_check;
mod local;
mod own_advert;
mod probes;
mod proofs;
mod resharding;
mod sampler;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;

use self::callers::Callers;
use self::crowd_check::CrowdCheck;
use self::dht::Dht;
use self::gossip::Gossip;
use self::holder_check::HolderCheck;
use self::local::Local;
use self::own_advert::OwnAdvert;
use self::probes::Probes;
use self::proofs::Proofs;
use self::resharding::Resharding;
use self::sampler::Sampler;
use super::actions::{Action, Actions};
use super::advert::Origin;
use super::table::{Membership, Update};
use crate::limits::PEER_TICK;
use crate::random::{Mechanism, Streams};
use crate::{
    Address, Advert, Circuit, Contact, DhtKey, GossipEntry, Message, NodeId, PeerConfig, PeerState, Shard,
    SourceIp, Time,
};

/// How many holders on each side of its span a peer tells in person that it has new blocks.
const NEIGHBOURS_TOLD: usize = 4;
/// After this many forgeries the rest of a message is dropped. An honest peer's spot checks would have found one of so many.
const MOST_FORGERIES: u64 = 256;
/// How many of the rumours that the table has turned down are pinged, of each sync with a partner.
const RUMOURS_CHECKED: usize = 8;

/// A peer's membership table and its own advert.
pub(crate) struct Member {
    pub(super) local: Local,
    dht: Dht,
    /// `None` if gossip is off.
    gossip: Option<Gossip>,
    probes: Probes,
    holder_check: HolderCheck,
    proofs: Proofs,
    crowd_check: CrowdCheck,
    callers: Callers,
    sampler: Sampler,
    resharding: Resharding,
    /// The advert to send to the peer's clients, if its span, state or address has changed.
    change: Option<GossipEntry>,
    last_tick: Time,
}

impl Member {
    /// Starts to join the swarm through the bootstrap nodes.
    pub fn new(now: Time, config: &PeerConfig) -> Member {
        let node = &config.node;
        let mut local = Local {
            id: node.id,
            blocks: node.model.blocks,
            bootstrap: node.bootstrap.clone(),
            own: OwnAdvert::new(now, config),
            table: Membership::new(node, false),
            actions: Actions::default(),
            random: Streams::new(!node.seed),
        };
        if node.bootstrap.is_empty() {
            local.table.on_synced();
        }
        Member {
            gossip: node.strategy.gossip.then(|| Gossip::join(now, &mut local)),
            dht: Dht::new(now, &mut local),
            probes: Probes::new(now, &mut local),
            holder_check: HolderCheck::new(now),
            proofs: Proofs::new(node.seed),
            crowd_check: CrowdCheck::default(),
            callers: Callers::default(),
            sampler: Sampler::new(now),
            resharding: Resharding::new(now, node.strategy.shard_size),
            change: None,
            last_tick: now,
            local,
        }
    }

    pub fn membership(&self) -> &Membership {
        &self.local.table
    }

    /// This peer's advert as of now. Gossip and the DHT may have an older one.
    pub fn advert(&self) -> &Arc<Advert> {
        self.local.own.current()
    }

    /// Where another process has advertised itself with this peer's key. It may have ended since.
    pub fn twin(&self) -> Option<&Contact> {
        self.local.own.twin()
    }

    /// Changes the advert. A new span, state, intent or address is published at once, and anything else when it has
    /// drifted far enough from what was last published.
    pub fn update(&mut self, now: Time, change: impl FnOnce(&mut Advert)) {
        let before = self.advert().clone();
        self.local.own.update(now, change);
        let after = self.advert().clone();
        if before.has_same_role(&after) {
            return;
        }
        self.publish_urgently(now);
        let has_moved = (before.span, &before.contact) != (after.span, &after.contact);
        let has_changed = has_moved || before.state != after.state;
        if has_changed || !self.is_gossiping(now) {
            self.dht.announce(now, &mut self.local);
        }
        if has_changed {
            self.change = Some(self.local.own.to_gossip(now));
        }
        if has_moved || before.state.is_loading() && after.state == PeerState::Serving {
            self.tell_neighbours(now);
        }
    }

    /// Publishes the advert at once, also to the peer's clients, although its role is the same.
    pub fn publish_change(&mut self, now: Time) {
        self.publish_urgently(now);
        self.change = Some(self.local.own.to_gossip(now));
    }

    /// Pings the peers that this one watches, without a deadline.
    pub fn ping_successors(&mut self, now: Time) {
        probes::successors(&self.local).iter().for_each(|contact| self.local.actions.ping(now, contact));
    }

    /// From now on the peer is reached at `address`, through a relay if `circuit` is set.
    pub fn set_address(&mut self, now: Time, address: Address, circuit: Option<Circuit>) {
        let circuit = circuit.map(Circuit::bounded);
        self.update(now, |advert| (advert.contact.address, advert.circuit) = (address, circuit));
    }

    /// A new one counts as lost, and so is introduced to the swarm in one of the next rounds of probes.
    pub fn set_bootstrap(&mut self, nodes: Vec<Contact>) {
        self.local.bootstrap = nodes;
    }

    /// Asks a gossip partner for whatever this peer has yet to hear.
    pub fn refresh(&mut self, now: Time) {
        self.gossip.iter_mut().for_each(|gossip| gossip.sync_round(now, &mut self.local));
    }

    /// Pings a peer. [`Membership::has_answered_ping`] tells the result.
    pub fn ping(&mut self, now: Time, to: &Contact) {
        self.local.introduce(now, to);
    }

    /// Pings a peer, and holds it to be down unless it answers in time.
    pub fn probe(&mut self, now: Time, id: NodeId) {
        self.probes.probe_if_up(now, &mut self.local, id);
    }

    /// Asks another holder of this peer's blocks to compute them. False if it was asked too lately.
    pub fn challenge(&mut self, now: Time, other: &Advert) -> bool {
        self.proofs.ask(now, &mut self.local, other)
    }

    /// Whether another peer has shown that it can compute all the blocks that its advert shares with this peer's.
    pub fn has_proof_of(&self, other: &Advert) -> bool {
        self.proofs.has_proved(other.contact.id, other.span.intersect(self.advert().span))
    }

    /// Sets how late the peer's own timers fire. Every wait for an answer grows by it.
    pub fn set_lag(&mut self, lag: Duration) {
        self.local.table.lag = lag;
    }

    /// Whether the peer knows as much of the swarm and of its own place in it as it soon will, and so may choose its blocks.
    pub fn is_oriented(&self, now: Time) -> bool {
        self.sampler.has_coordinates() || self.has_joined() && self.lacks_landmarks(now)
    }

    /// Whether the table is being kept fresh by gossip, and not only by the DHT.
    pub fn is_gossiping(&self, now: Time) -> bool {
        self.gossip.as_ref().is_some_and(|gossip| gossip.is_working(now))
    }

    /// Whether other peers can see this peer's present span, state and intent, given a moment for gossip. The DHT may
    /// take much longer, so without gossip this holds only once the peer has read its own advert back.
    pub fn is_visible(&self, now: Time) -> bool {
        self.is_gossiping(now) || self.dht.shows(self.advert())
    }

    /// [`Member::handle_message`], for a message that has come over the network from `source`.
    pub fn handle_call(&mut self, now: Time, from: NodeId, source: SourceIp, message: Message) {
        let is_live = |member: &Member| member.local.table.get(from).is_some_and(|entry| entry.is_live());
        let (was_live, was_rumour) = (is_live(self), self.local.table.is_rumour(from));
        self.handle_message(now, from, message);
        // Whatever takes a peer out of the check of rumours must put it into that of callers.
        if !was_live && is_live(self) || was_rumour && !self.local.table.is_rumour(from) {
            self.callers.add(now, source, from);
        }
    }

    /// Takes a message of [`Kind::Discovery`] or the answers to a challenge, and ignores any other.
    pub fn handle_message(&mut self, now: Time, from: NodeId, message: Message) {
        match message {
            Message::Ping { stamp, advert } => self.on_ping(now, from, stamp, advert),
            Message::Pong { stamp, depth, advert } if advert.contact.id == from => {
                self.on_pong(now, Time::from_nanos(stamp), depth, advert);
            }
            Message::Sync { scope, known } if self.gossip.is_some() || scope.blocks().is_some() => {
                answers::answer_sync(now, &mut self.local, from, scope, &known);
            }
            Message::SyncReply { depth, is_complete, entries } => {
                self.on_sync_reply(now, from, depth, is_complete, entries);
            }
            Message::Redirect { depth, entries } if self.is_partner(from) => {
                self.resharding.on_depth(now, depth, !self.has_joined(), &mut self.local.table);
                let next = entries.first().map(|entry| entry.advert.contact.clone());
                self.merge_all(now, from, entries, false);
                self.gossip
                    .iter_mut()
                    .for_each(|gossip| gossip.on_redirect(now, &mut self.local, from, next.as_ref()));
            }
            Message::Gossip(entries) => drop(self.merge_all(now, from, entries, true)),
            Message::Answers { stamp, first, hashes } => {
                self.proofs.on_answers(&self.local, from, stamp, first, hashes)
            }
            _ => {}
        }
    }

    /// Takes the result of an [`Action::Lookup`]: `None` if no node of the DHT answered.
    pub fn on_lookup(&mut self, now: Time, dht_key: DhtKey, adverts: Option<Vec<Arc<Advert>>>) {
        self.dht.on_lookup(dht_key, adverts.is_some());
        for advert in adverts.into_iter().flatten() {
            let id = advert.contact.id;
            if id == self.local.id {
                self.refute(now, &GossipEntry::new(advert.clone()));
                self.dht.on_own_advert(advert);
            } else {
                let update = self.local.table.merge_from_dht(now, advert);
                self.on_update(now, id, update, false);
            }
        }
    }

    /// A dial to `id` has failed, or its connection has broken.
    pub fn on_lost(&mut self, now: Time, id: NodeId) {
        self.local.table.shard_contacts.forget(id);
        if self.gossip.is_some() {
            // A connection may break while its peer lives, so the peer gets one more dial before it is reported down.
            self.probes.probe_if_up(now, &mut self.local, id);
        }
    }

    /// Runs the periodic work. Call it every [`PEER_TICK`].
    pub fn tick(&mut self, now: Time) {
        // Answers may be waiting unread after a late tick, so the delay is not held against anybody.
        let late = (now - std::mem::replace(&mut self.last_tick, now)).saturating_sub(PEER_TICK);
        let (may_sample, is_gossiping) =
            (self.has_joined() && !self.lacks_landmarks(now), self.is_gossiping(now));
        let had_coordinates = self.sampler.has_coordinates();
        let local = &mut self.local;
        if may_sample {
            self.sampler.tick(now, local, is_gossiping);
        }
        let has_new_shard = self.resharding.tick(now, local, self.gossip.is_some());
        if !is_gossiping && self.sampler.has_coordinates() != had_coordinates {
            local.own.publish(now);
            self.dht.announce(now, local);
        } else if has_new_shard {
            self.dht.announce(now, local);
        }
        self.dht.tick(now, local, is_gossiping);
        self.callers.tick(now, late, local);
        if let Some(gossip) = &mut self.gossip {
            for id in self.probes.tick(now, late, local) {
                gossip.push(id);
            }
            self.crowd_check.tick(now, late, local);
            if has_new_shard {
                gossip.on_new_shard(local);
            }
            if local.own.publish_if_due(now, local.table.adverts_kept()) {
                gossip.push(local.id);
            }
            gossip.tick(now, late, local, self.probes.successor());
        } else {
            self.probes.mark_overdue(now, late, local);
            self.holder_check.tick(now, local, &mut self.probes);
        }
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.local.actions.pop()
    }

    /// The peer's advert, if it has another span, state or address since the last call. All its clients should be told.
    pub fn poll_change(&mut self) -> Option<GossipEntry> {
        self.change.take()
    }

    fn has_joined(&self) -> bool {
        self.local.bootstrap.is_empty()
            || self.dht.has_read()
            || self.gossip.as_ref().is_some_and(Gossip::has_synced)
    }

    /// Whether the peer has joined a starting swarm that a lagging DHT does not show yet. If all such peers took
    /// coordinates now, from the bootstrap nodes alone, they would need many minutes to agree. So each waits until the DHT
    /// shows its own advert, and with it those of the peers that came before.
    fn lacks_landmarks(&self, now: Time) -> bool {
        let is_bootstrap = self.advert().span.is_empty() && self.advert().state == PeerState::Serving;
        let is_landmark = |advert: &Arc<Advert>| !advert.span.is_empty() && advert.coordinates.is_some();
        !(is_bootstrap
            || self.is_gossiping(now)
            || self.dht.has_shown_own_advert()
            || self.local.table.live().any(is_landmark))
    }

    fn is_partner(&self, id: NodeId) -> bool {
        self.gossip.as_ref().is_some_and(|gossip| gossip.is_partner(id))
    }

    fn on_ping(&mut self, now: Time, from: NodeId, stamp: u64, advert: Option<Arc<Advert>>) {
        // A peer would gossip whatever it is given, so only clients get the unpublished advert.
        let is_peer = advert.is_some() || self.local.table.get(from).is_some();
        let own = if is_peer && self.is_gossiping(now) {
            self.local.own.published()
        } else {
            self.local.own.current()
        }
        .clone();
        let depth = self.local.table.shard().depth();
        self.local.actions.reply(from, Message::Pong { stamp, depth, advert: own });
        if let Some(advert) = advert {
            self.merge_first_hand(now, from, GossipEntry::new(advert), true);
        }
    }

    fn on_pong(&mut self, now: Time, sent: Time, depth: u8, advert: Arc<Advert>) {
        let from = advert.contact.id;
        let is_bootstrap = self.local.bootstrap.iter().any(|node| node.id == from);
        if is_bootstrap && !self.has_joined() {
            self.resharding.on_depth(now, depth, true, &mut self.local.table);
            self.dht.on_depth_known();
        }
        let was_lost = self.local.table.get(from).is_none_or(|entry| entry.is_down());
        self.merge_first_hand(now, from, GossipEntry::new(advert.clone()), true);
        if self.local.table.record_pong(now, &advert, sent) {
            self.local.actions.ping(now, &advert.contact);
        }
        if self.probes.on_pong(from, was_lost)
            && let Some(gossip) = &mut self.gossip
        {
            gossip.adopt(now, &mut self.local, advert.contact.clone());
        }
    }

    fn on_sync_reply(
        &mut self,
        now: Time,
        from: NodeId,
        depth: u8,
        is_complete: bool,
        entries: Vec<GossipEntry>,
    ) {
        // All of the first sync is new to this peer, and none of it to anybody else.
        let has_joined = self.has_joined();
        if let Some(gossip) = self.gossip.as_mut().filter(|gossip| is_complete && gossip.is_partner(from)) {
            gossip.on_reply(now, from);
            self.resharding.on_depth(now, depth, !has_joined, &mut self.local.table);
        }
        let their_shard = Shard::of(from, self.local.table.shard().depth());
        let is_outsider = their_shard != self.local.table.shard();
        if is_outsider {
            self.local.table.shard_contacts.thin_out(their_shard);
        }
        let rumours = self.merge_all(now, from, entries, has_joined);
        if is_complete && self.is_partner(from) {
            self.local.table.on_synced();
            for contact in rumours.iter().sample(self.local.random.of(Mechanism::Crowds), RUMOURS_CHECKED) {
                self.local.introduce(now, contact);
            }
        }
        self.resharding.on_reply(now, &mut self.local, from);
    }

    /// Merges the entries of one message, as far as an honest one could go: it says one thing of this peer, and has few forgeries.
    /// Returns the rumours that the table has turned down.
    fn merge_all(
        &mut self,
        now: Time,
        from: NodeId,
        entries: Vec<GossipEntry>,
        pass_on: bool,
    ) -> Vec<Contact> {
        let (forgeries, mut has_named_me, mut rumours) = (self.local.table.forgeries, false, Vec::new());
        for entry in entries {
            if self.local.table.forgeries - forgeries >= MOST_FORGERIES {
                break;
            }
            if entry.advert.contact.id != self.local.id || !std::mem::replace(&mut has_named_me, true) {
                rumours.extend(self.merge(now, from, entry, pass_on));
            }
        }
        rumours
    }

    /// Merges an entry that `from` has sent. If it is urgent and `pass_on` is set, it is pushed to the partners. Returns its peer if
    /// that was turned down as a rumour.
    fn merge(&mut self, now: Time, from: NodeId, entry: GossipEntry, pass_on: bool) -> Option<Contact> {
        let id = entry.advert.contact.id;
        if id == self.local.id {
            // The sender may be the only link to the side of a healed cut that holds the report.
            if self.refute(now, &entry) {
                self.local.actions.reply(from, Message::Gossip(vec![self.local.own.to_gossip(now)]));
            }
        } else if id == from {
            self.merge_first_hand(now, from, entry, pass_on);
        } else {
            match self.local.table.merge(now, entry, Origin::Gossip) {
                Update::Rumour(contact) => return Some(contact),
                update => self.on_update(now, id, update, pass_on),
            }
        }
        None
    }

    fn merge_first_hand(&mut self, now: Time, from: NodeId, entry: GossipEntry, pass_on: bool) {
        if let Some(obstacle) = self.local.table.obstacle_to(now, &entry.advert) {
            self.local.actions.reply(from, Message::Gossip(vec![obstacle]));
        }
        let update = self.local.table.merge_first_hand(now, from, entry);
        self.on_update(now, from, update, pass_on);
    }

    fn on_update(&mut self, now: Time, id: NodeId, update: Update, pass_on: bool) {
        match update {
            Update::Minor | Update::Rumour(_) => {}
            Update::DoubtfulReport(report) => self.probes.check_later(report),
            Update::AskPeer(contact) => self.local.introduce(now, &contact),
            Update::Major => self.gossip.iter_mut().filter(|_| pass_on).for_each(|gossip| gossip.push(id)),
        }
    }

    /// Publishes a newer advert if others hold something about this peer that outranks its own. True if it did.
    fn refute(&mut self, now: Time, entry: &GossipEntry) -> bool {
        let Local { own, table, .. } = &mut self.local;
        let was_outbid = entry.advert.version > own.current().version;
        let has_met_twin = own.note_twin(&entry.advert, |advert| table.verify(now, advert));
        let has_refuted = own.refute(now, entry, |advert| table.verify(now, advert)) || has_met_twin;
        if has_refuted {
            self.publish_urgently(now);
            if was_outbid {
                self.dht.announce(now, &mut self.local);
            }
        }
        has_refuted
    }

    fn publish_urgently(&mut self, now: Time) {
        self.local.own.publish(now);
        self.gossip.iter_mut().for_each(|gossip| gossip.push(self.local.id));
    }

    /// Tells some holders of the blocks on either side of this peer's span. Clients that lack its blocks ask there, and
    /// so hear of it at once even without gossip. The bootstrap nodes stand in if there are no such holders. Without
    /// gossip they are always told, since the DHT shows dead holders for minutes and new ones late.
    fn tell_neighbours(&mut self, now: Time) {
        let local = &mut self.local;
        if local.table.shard() != Shard::ALL {
            resharding::ping_other_shard(now, local);
        }
        let span = local.own.current().span;
        let mut told = Vec::new();
        for block in [span.start.wrapping_sub(1), span.end] {
            let holders = local.table.live().filter(|advert| advert.span.contains(block));
            told.extend(
                holders
                    .map(|advert| advert.contact.clone())
                    .sample(local.random.of(Mechanism::Neighbours), NEIGHBOURS_TOLD),
            );
        }
        if told.is_empty() || self.gossip.is_none() {
            told.extend(local.bootstrap.iter().cloned());
        }
        told.iter().for_each(|contact| local.introduce(now, contact));
    }
}
