//! A peer: it holds blocks, serves hops through them, and keeps track of the swarm.

mod admission;
mod backlog;
mod batch;
mod cut;
mod door;
mod forecast;
mod grant;
mod headroom;
mod hop;
mod ledger;
mod lookout;
mod outflow;
mod own;
mod quiz;
mod server;
mod share;
mod speed;
mod standby;
mod turnstile;

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;

pub(crate) use self::admission::WAIT_LEASE;
pub(crate) use self::own::Own;
pub(crate) use self::server::Server;
use self::turnstile::Turnstile;
use crate::membership::{Border, Gossip, Repute, Sounder};
use crate::placement::Mover;
use crate::*;

/// How often a peer looks after everything that is not a step.
const TICK: Duration = Duration::from_millis(250);
/// How often it issues its advert although nothing has changed.
const HEARTBEAT: Duration = Duration::from_secs(Advert::LIFETIME.as_secs() / 3);
/// Waking this late means that it was frozen, and that others' silence meanwhile proves nothing.
const OVERSLEPT: Duration = Duration::from_millis(500);

/// One volunteer's node.
pub struct Peer {
    own: Own,
    server: Server,
    gossip: Gossip,
    border: Border,
    mover: Mover,
    sounder: Sounder,
    turnstile: Turnstile,
    repute: Repute,
    next_tick: Time,
    next_heartbeat: Time,
}

impl Peer {
    /// A peer that starts to join the swarm.
    pub fn new(now: Time, config: PeerConfig) -> Peer {
        let mut own = Own::new(now, config);
        let gossip = Gossip::join(now, &mut own);
        let turnstile = Turnstile::new(own.advert.link);
        let (server, mover) = (Server::new(&own.config), Mover::new(now));
        Peer {
            own,
            server,
            gossip,
            border: Border::new(now),
            mover,
            sounder: Sounder::new(now),
            turnstile,
            repute: Repute::default(),
            next_tick: now,
            next_heartbeat: now,
        }
    }

    /// Withdraws from the swarm. It serves on until its clients have moved, then reports [`PeerEvent::Left`].
    pub fn leave(&mut self, now: Time) {
        let before = self.own.advert.clone();
        self.mover.leave(now, &mut self.own);
        self.publish_if_changed(now, &before);
        self.next_tick = now;
    }

    /// From now on it is reached at `address`, through a host.
    pub fn lodge(&mut self, now: Time, address: Address, circuit: Circuit) {
        let own = &mut self.own;
        let has_moved = address != own.advert.contact.address;
        own.revise(now, |advert| (advert.contact.address, advert.circuit) = (address, Some(circuit)));
        if has_moved {
            // Its clients may have lost it with its old host, and hear of it from its neighbours.
            self.gossip.spread(own.advert.contact.id);
            self.gossip.greet_neighbours(now, own);
            self.server.tell_clients(now, own);
            self.announce(now);
        }
    }

    /// What it now says of itself.
    pub fn advert(&self) -> &Arc<Advert> {
        &self.own.advert
    }

    /// What it keeps in memory.
    pub fn footprint(&self) -> Footprint {
        let tapes = self.server.hops.values().map(|hop| hop.inputs.footprint() + hop.outputs.footprint());
        self.own.membership.footprint()
            + Footprint::of::<hop::Hop>(self.server.hops.len())
            + tapes.sum()
            + self.server.ledger.footprint()
    }

    /// How many adverts of others it keeps.
    pub fn adverts_kept(&self) -> usize {
        self.own.membership.adverts_kept()
    }

    fn on_message(&mut self, now: Time, from: NodeId, source: SourceIp, message: Message) {
        let own = &mut self.own;
        match message {
            Message::Inputs { key, rows, spent } => self.server.on_inputs(now, own, from, key, rows, spent),
            Message::Knock { key, pass } => self.server.on_knock(now, own, from, key, pass),
            Message::Door { key, is_open } => self.server.on_door(now, own, from, key, is_open),
            Message::Order(order) => self.server.on_order(now, own, from, source, &order),
            Message::Close(key) => self.server.on_close(own, from, key),
            Message::Seek { session, need, waiting } => {
                self.server.on_seek(now, own, (from, session), source, need, waiting)
            }
            Message::Quiz { stamp } => self.server.quiz.on_asked(from, stamp),
            Message::Ping { stamp, advert } => {
                own.outbox.reply(now, from, Message::Pong { stamp, advert: own.advert.clone() });
                if let Some(advert) = advert {
                    self.meet(now, from, advert);
                }
            }
            Message::Pong { stamp, advert } => {
                let asked = Time::from_nanos(stamp);
                self.mover.on_welcome(asked, from, &advert);
                self.server.lookout.on_answer(from);
                self.meet(now, from, advert);
                self.own.membership.answered(now, from, Some(asked));
                if let Some(contact) = self.own.membership.unsounded(now, from) {
                    self.own.ping(now, &contact);
                }
            }
            Message::Sync(scope) => own.on_survey(now, from, scope),
            Message::SyncReply { depth, cursor, entries: news } => {
                if self.gossip.is_partner(from) {
                    self.border.on_depth(now, own, depth, !self.gossip.has_joined());
                }
                own.membership.on_surveyed(from);
                // A first survey is all news to this peer, and to nobody else.
                let pass_on = cursor.is_none_or(|cursor| self.gossip.on_surveyed(from, cursor));
                news.into_iter().for_each(|news| self.hear(now, news, pass_on));
            }
            Message::Redirect { depth, entries: news } if self.gossip.is_partner(from) => {
                self.border.on_depth(now, own, depth, !self.gossip.has_joined());
                let next = news.first().map(|news| news.advert.contact.clone());
                news.into_iter().for_each(|news| self.hear(now, news, false));
                self.gossip.on_referred(now, &mut self.own, from, next);
            }
            Message::Gossip(news) => news.into_iter().for_each(|news| self.hear(now, news, true)),
            Message::Redirect { .. }
            | Message::Offer { .. }
            | Message::Alarm { .. }
            | Message::Status(_)
            | Message::Answers { .. }
            | Message::Refused { .. }
            | Message::Outputs { .. } => {}
        }
    }

    fn meet(&mut self, now: Time, from: NodeId, advert: Arc<Advert>) {
        self.gossip.on_answer(from);
        if self.own.membership.meet(now, from, advert) {
            self.pass_on(now, from);
        }
    }

    fn hear(&mut self, now: Time, news: GossipEntry, pass_on: bool) {
        let id = news.advert.contact.id;
        if id == self.own.advert.contact.id {
            if self.repute.outbid(now, &mut self.own, &news) {
                self.gossip.spread(id);
            }
        } else if self.own.membership.hear(now, news) && pass_on {
            self.pass_on(now, id);
        }
    }

    fn pass_on(&mut self, now: Time, id: NodeId) {
        self.gossip.spread(id);
        self.server.tell_stalled(now, &mut self.own, id);
    }

    fn tick(&mut self, now: Time) {
        let before = self.own.advert.clone();
        self.next_tick = now + TICK;
        self.turnstile.tick(now);
        self.server.tick(now, &mut self.own);
        if self.gossip.has_joined() {
            self.sounder.tick(now, &mut self.own);
        }
        self.mover.tick(now, &mut self.own, &mut self.server, self.sounder.has_bearings());
        self.publish_if_changed(now, &before);
        if self.border.tick(now, &mut self.own) {
            self.gossip.on_new_shard(&self.own);
        }
        if now >= self.next_heartbeat {
            self.own.membership.expire(now);
            self.own.revise(now, |advert| advert.is_slandered = self.repute.is_slandered(now));
            self.announce(now);
        }
        self.gossip.tick(now, &mut self.own);
    }

    /// Tells all who should know that its part in the swarm has changed.
    fn publish_if_changed(&mut self, now: Time, before: &Advert) {
        let advert = self.own.advert.clone();
        if (before.span, before.state, before.next) == (advert.span, advert.state, advert.next) {
            return;
        }
        self.gossip.spread(advert.contact.id);
        if (before.span, before.state) != (advert.span, advert.state) {
            self.announce(now);
            self.server.tell_clients(now, &mut self.own);
        }
        if before.span != advert.span
            || (before.state, advert.state) == (PeerState::Loading, PeerState::Serving)
        {
            self.gossip.greet_neighbours(now, &mut self.own);
        }
    }

    fn announce(&mut self, now: Time) {
        self.next_heartbeat = now + HEARTBEAT.mul_f32(self.own.rng.random_range(0.7..1.0));
        let advert = self.own.advert.clone();
        if !advert.span.is_empty() {
            let dht_key =
                DhtKey::of(self.own.membership.shard(), advert.span.start, self.own.config.node.model.blocks);
            self.own.outbox.push(Output::Announce { dht_key, advert });
        }
    }
}

impl Machine for Peer {
    type Event = PeerEvent;

    fn handle(&mut self, now: Time, input: Input) {
        let late = now - self.next_tick;
        if now >= self.next_tick {
            self.own.membership.strain.on_woken(now, late);
        }
        if late > OVERSLEPT {
            self.gossip.excuse();
            self.server.excuse(late);
            self.own.revise(now, |_| {});
            self.gossip.spread(self.own.advert.contact.id);
            self.next_tick = now;
        }
        let is_lull = matches!(input, Input::Computed(_) | Input::Cleared(_) | Input::Timeout);
        match input {
            Input::Message { from, source, message } => {
                if let Some(ticket) = self.turnstile.admit(from, source, &message) {
                    let busy = self.own.outbox.busy;
                    self.on_message(now, from, source, message);
                    self.turnstile.charge(ticket, self.own.outbox.busy - busy);
                }
            }
            Input::Lost(id) => {
                self.server.on_lost(now, &mut self.own, id);
                self.gossip.on_lost(now, &mut self.own, id);
            }
            Input::Clogged(id) => drop(self.own.outbox.clogged.insert(id)),
            Input::Cleared(id) => drop(self.own.outbox.clogged.remove(&id)),
            Input::Found { adverts, .. } => {
                adverts.into_iter().flatten().for_each(|advert| self.own.membership.read(now, advert));
            }
            Input::Computed(Computed::Batch(jobs)) => self.server.on_computed(now, &mut self.own, jobs),
            Input::Computed(Computed::Loaded(span)) => {
                let before = self.own.advert.clone();
                self.mover.on_loaded(now, &mut self.own, &mut self.server, span);
                self.publish_if_changed(now, &before);
            }
            Input::Computed(Computed::Sampled { .. }) | Input::Timeout => {}
        }
        if now >= self.next_tick {
            self.tick(now);
        }
        self.server.advance(now, &mut self.own, is_lull);
    }

    fn poll_output(&mut self) -> Option<Output<PeerEvent>> {
        self.own.outbox.pop()
    }

    fn poll_timeout(&self) -> Option<Time> {
        Some(self.server.wake().map_or(self.next_tick, |wake| wake.min(self.next_tick)))
    }
}
