//! The hops that a peer serves: opening, computing, sending and closing them.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Own;
use super::admission::{Admission, Asker};
use super::hop::Hop;
use crate::feed::BULK_SLICE;
use crate::route::holes;
use crate::*;

/// A prompt or replay is computed this many positions at a time, so that others get their turns.
const CHUNK: u32 = 64;
/// A client whose connection broke has this long to come back.
const LOST_CLIENT_LEASE: Duration = Duration::from_secs(12);
/// A change in load of this share of the cache is worth a new card.
const LOAD_STEP: u32 = 16;
/// Further hops are refused as full.
const MOST_HOPS: usize = 8192;

pub(super) struct Server {
    hops: FxHashMap<HopKey, Hop>,
    admission: Admission,
    next_slot: u64,
    /// Hops with inputs to compute, in turn.
    ready: VecDeque<HopKey>,
    computing: Option<HopKey>,
    /// Hops with outputs to send, oldest first.
    sending: Vec<HopKey>,
}

impl Server {
    pub fn new(config: &PeerConfig) -> Server {
        Server {
            hops: FxHashMap::default(),
            admission: Admission::new(config.node.model.blocks, config.cache_positions),
            next_slot: 0,
            ready: VecDeque::new(),
            computing: None,
            sending: Vec::new(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.hops.is_empty()
    }

    pub fn on_seek(&mut self, now: Time, own: &mut Own, asker: Asker, need: Need, waiting: bool) {
        let span = own.card.span;
        if waiting && span.overlaps(need.span) {
            self.admission.wait(now, asker, need);
        }
        let full = span.blocks().filter(|&block| !self.fits(own, block, &need));
        let rooms = holes(span, full.map(|block| Span::new(block, block + 1)));
        own.outbox.reply(now, asker.0, Message::Offer { session: asker.1, rooms, card: own.card.clone() });
    }

    pub fn on_order(&mut self, now: Time, own: &mut Own, from: NodeId, order: &Order) {
        if !self.hops.contains_key(&order.key)
            && let Err(reason) = self.open(now, own, from, order)
        {
            self.report_load(now, own);
            return own.outbox.reply(
                now,
                from,
                Message::Refused { key: order.key, reason, card: own.card.clone() },
            );
        }
        let Some(hop) = self.hops.get_mut(&order.key).filter(|hop| hop.client == from) else { return };
        hop.obey(now, order);
        own.outbox.reply(now, from, Message::Status(Box::new(hop.status(order.serial))));
        self.send_later(order.key);
    }

    pub fn on_inputs(&mut self, now: Time, own: &mut Own, key: HopKey, rows: Rows, spent: Spent) {
        let Some(hop) = self.hops.get_mut(&key) else { return };
        let vocabulary = 0.0..own.config.node.model.vocabulary as f32;
        let in_range = hop.order.need.span.start > 0 || rows.values.iter().all(|id| vocabulary.contains(id));
        if !in_range || hop.inputs.accept(rows).is_err() {
            return self.evict(now, own, key, Refusal::Mismatch);
        }
        if hop.backlog() > 0 && !hop.is_queued {
            (hop.is_queued, hop.spent, hop.since) = (true, spent, now);
            self.ready.push_back(key);
        }
    }

    pub fn on_computed(&mut self, now: Time, _own: &mut Own, jobs: Vec<Job>) {
        let key = self.computing.take().expect("a batch was under way");
        let Some(hop) = self.hops.get_mut(&key).filter(|hop| hop.slot == jobs[0].slot) else { return };
        hop.finish(now, &jobs[0]);
        hop.is_queued = hop.backlog() > 0;
        if hop.is_queued {
            self.ready.push_back(key);
        }
        self.send_later(key);
    }

    pub fn on_close(&mut self, own: &mut Own, from: NodeId, key: HopKey) {
        if self.hops.get(&key).is_some_and(|hop| hop.client == from) {
            self.remove(own, key);
        }
    }

    pub fn on_lost(&mut self, now: Time, id: NodeId) {
        for hop in self.hops.values_mut().filter(|hop| hop.client == id) {
            hop.lease_ends = hop.lease_ends.min(now + LOST_CLIENT_LEASE);
        }
    }

    /// Lengthens all leases by a time in which they could not be renewed.
    pub fn excuse(&mut self, asleep: Duration) {
        self.hops.values_mut().for_each(|hop| hop.lease_ends += asleep);
        self.admission.excuse(asleep);
    }

    pub fn tick(&mut self, now: Time, own: &mut Own) {
        self.admission.expire(now);
        for key in self.keys_where(|hop| hop.lease_ends <= now) {
            self.evict(now, own, key, Refusal::Unknown);
        }
        let (free, step) = (self.admission.free(own.card.span), own.card.cache_positions / LOAD_STEP);
        let hops = self.hops.len() as u16;
        if free.abs_diff(own.card.free_positions) > step
            || hops.abs_diff(own.card.hops) > 2 + own.card.hops / 4
        {
            self.report_load(now, own);
        }
    }

    /// Brings the card's load up to date.
    pub fn report_load(&self, now: Time, own: &mut Own) {
        let load = (self.admission.free(own.card.span), self.hops.len() as u16);
        if load != (own.card.free_positions, own.card.hops) {
            own.revise(now, |card| (card.free_positions, card.hops) = load);
        }
    }

    /// Sends this peer's card to all its clients.
    pub fn tell_clients(&self, now: Time, own: &mut Own) {
        self.tell(now, own, own.news(), |_| true);
    }

    /// Sends news of a peer to the clients that are stalled for want of its blocks.
    pub fn tell_stalled(&self, now: Time, own: &mut Own, id: NodeId) {
        if let Some(news) = own.view.get(id).filter(|entry| !entry.silent).map(|entry| entry.news(now)) {
            let span = news.card.span;
            self.tell(now, own, news, |hop| hop.order.lacking.is_some_and(|lacking| lacking.overlaps(span)));
        }
    }

    pub fn close_all(&mut self, now: Time, own: &mut Own) {
        for key in self.keys_where(|_| true) {
            self.evict(now, own, key, Refusal::NotHeld);
        }
    }

    /// Starts whatever can be started.
    pub fn advance(&mut self, now: Time, own: &mut Own) {
        while self.computing.is_none()
            && let Some(key) = self.ready.pop_front()
        {
            let hop = self.hops.get_mut(&key).expect("closed hops leave the line");
            own.outbox.push(Output::Work(Work::Batch(vec![hop.begin(now, hop.backlog().min(CHUNK))])));
            self.computing = Some(key);
        }
        self.sending.retain(|key| {
            let Some(hop) = self.hops.get_mut(key) else { return false };
            while let Some(rows) = hop.feed.take(&hop.outputs, own.outbox.room(now, now + BULK_SLICE)) {
                let input_hash = hop.inputs.hash_at(rows.end() - 1).expect("outputs come from inputs");
                let spent = Spent { link_ms: hop.spent.link_ms + own.outbox.wait_ms(now), ..hop.spent };
                own.outbox.reply(now, hop.client, Message::Outputs { key: *key, rows, input_hash, spent });
            }
            hop.feed.backlog(&hop.outputs) > 0
        });
    }

    /// When the uplink can take more.
    pub fn wake(&self, own: &Own) -> Option<Time> {
        (!self.sending.is_empty()).then(|| own.outbox.free_at())
    }

    fn send_later(&mut self, key: HopKey) {
        if !self.sending.contains(&key) {
            self.sending.push(key);
        }
    }

    fn open(&mut self, now: Time, own: &mut Own, from: NodeId, order: &Order) -> Result<(), Refusal> {
        let (need, model) = (&order.need, &own.config.node.model);
        let is_held = order.open.ok_or(Refusal::Unknown)? == model.id && own.card.span.covers(need.span);
        let is_sane =
            !need.span.is_empty() && order.outputs_from < need.positions && need.positions <= model.context;
        if !(is_held && is_sane && own.card.state == PeerState::Serving) {
            return Err(Refusal::NotHeld);
        }
        if !need.span.blocks().all(|block| self.fits(own, block, need)) {
            return Err(Refusal::Full);
        }
        while let Some(block) = need.span.blocks().find(|&block| !self.admission.fits(block, need, 0)) {
            let youngest = self.yielding(block, need).min_by_key(|hop| hop.order.need.rank);
            self.evict(now, own, youngest.expect("it fits once they have gone").order.key, Refusal::Full);
        }
        self.admission.reserve((from, order.key.session), need);
        self.next_slot += 1;
        self.hops.insert(order.key, Hop::new(now, &own.config.node.model, from, Slot(self.next_slot), order));
        Ok(())
    }

    fn fits(&self, own: &Own, block: u16, need: &Need) -> bool {
        let reclaimed = || self.yielding(block, need).map(|hop| u64::from(hop.order.need.positions)).sum();
        own.card.state == PeerState::Serving
            && self.hops.len() < MOST_HOPS
            && (self.admission.fits(block, need, 0) || self.admission.fits(block, need, reclaimed()))
    }

    /// The hops that give way to `need`: those of younger sessions that are stalled themselves. Otherwise
    /// half-repaired sessions could each hold what the other lacks.
    fn yielding(&self, block: u16, need: &Need) -> impl Iterator<Item = &Hop> {
        self.hops.values().filter(move |hop| {
            let Order { need: held, lacking, .. } = &hop.order;
            need.claim == Claim::Repair
                && lacking.is_some()
                && held.rank < need.rank
                && held.span.contains(block)
        })
    }

    fn tell(&self, now: Time, own: &mut Own, news: News, whom: impl Fn(&Hop) -> bool) {
        let mut clients: Vec<NodeId> =
            self.hops.values().filter(|hop| whom(hop)).map(|hop| hop.client).collect();
        clients.sort_unstable();
        clients.dedup();
        for client in clients {
            own.outbox.reply(now, client, Message::News(vec![news.clone()]));
        }
    }

    fn keys_where(&self, test: impl Fn(&Hop) -> bool) -> Vec<HopKey> {
        self.hops.values().filter(|hop| test(hop)).map(|hop| hop.order.key).collect()
    }

    fn evict(&mut self, now: Time, own: &mut Own, key: HopKey, reason: Refusal) {
        let client = self.remove(own, key);
        own.outbox.reply(now, client, Message::Refused { key, reason, card: own.card.clone() });
    }

    fn remove(&mut self, own: &mut Own, key: HopKey) -> NodeId {
        let hop = self.hops.remove(&key).expect("only open hops are removed");
        self.ready.retain(|&ready| ready != key);
        self.admission.release(&hop.order.need);
        own.outbox.push(Output::Work(Work::Free(hop.slot)));
        hop.client
    }
}
