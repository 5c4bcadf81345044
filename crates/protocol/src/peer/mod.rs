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

pub(crate) use self::admission::{ALWAYS_ADMITTED, WAIT_LEASE};
pub(crate) use self::own::Own;
pub(crate) use self::server::Server;
use self::turnstile::Turnstile;
use crate::membership::Change;
use crate::placement::{Directive, Placement};
use crate::*;

/// Waking this late means that it was frozen, and that others' silence meanwhile proves nothing.
const OVERSLEPT: Duration = Duration::from_millis(500);

/// One volunteer's node.
pub struct Peer {
    own: Own,
    server: Server,
    placement: Placement,
    turnstile: Turnstile,
    next_tick: Time,
}

impl Peer {
    /// A peer that starts to join the swarm.
    pub fn new(now: Time, config: PeerConfig) -> Peer {
        let mut own = Own::new(now, config);
        own.flush(now);
        let turnstile = Turnstile::new(own.advert.link);
        let (server, placement) = (Server::new(&own.config), Placement::new(now, &own.config));
        Peer { own, server, placement, turnstile, next_tick: now }
    }

    /// Withdraws from the swarm. It serves on until its clients have moved, then reports [`PeerEvent::Left`].
    pub fn leave(&mut self, now: Time) {
        self.placement.leave(now, &mut self.own.membership);
        self.follow_up(now);
        self.next_tick = now;
    }

    /// From now on it is reached at `address`, through a relay if `circuit` is set.
    pub fn set_address(&mut self, now: Time, address: Address, circuit: Option<Circuit>) {
        self.own.membership.set_address(now, address, circuit);
        self.follow_up(now);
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
            Message::Ping { .. }
            | Message::Pong { .. }
            | Message::Sync { .. }
            | Message::SyncReply { .. }
            | Message::Redirect { .. }
            | Message::Gossip(_) => {
                if matches!(message, Message::Pong { .. }) {
                    self.server.lookout.on_answer(from);
                }
                own.membership.handle_message(now, from, message);
                self.follow_up(now);
            }
            Message::Offer { .. }
            | Message::Alarm { .. }
            | Message::Status(_)
            | Message::Answers { .. }
            | Message::Refused { .. }
            | Message::Outputs { .. } => {}
        }
    }

    fn tick(&mut self, now: Time) {
        self.next_tick = now + limits::PEER_TICK;
        self.turnstile.tick(now);
        self.server.tick(now, &mut self.own);
        let member = &mut self.own.membership;
        member.set_lag(member.strain.slack());
        self.placement.tick(now, member, self.server.admission.hops as usize);
        member.tick(now);
        self.follow_up(now);
    }

    /// Carries out what membership and placement have decided.
    fn follow_up(&mut self, now: Time) {
        let own = &mut self.own;
        own.flush(now);
        while let Some(directive) = self.placement.poll_directive() {
            match directive {
                Directive::EvictAll => self.server.close_all(now, own),
                Directive::Load(span) => own.outbox.push(Output::Work(Work::Load(span))),
                Directive::Report(event) => own.outbox.push(Output::Event(event)),
            }
        }
        while let Some(change) = own.membership.poll_change() {
            match change {
                Change::Own(entry) => self.server.tell(now, own, entry, |_| true),
                Change::Other(entry) => self.server.tell_stalled(now, own, entry),
            }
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
            self.server.excuse(late);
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
                self.own.membership.on_lost(now, id);
                self.follow_up(now);
            }
            Input::Clogged(id) => drop(self.own.outbox.clogged.insert(id)),
            Input::Cleared(id) => drop(self.own.outbox.clogged.remove(&id)),
            Input::Found { dht_key, adverts } => {
                self.own.membership.on_lookup(now, dht_key, adverts);
                self.follow_up(now);
            }
            Input::Computed(Computed::Batch(jobs)) => self.server.on_computed(now, &mut self.own, jobs),
            Input::Computed(Computed::Loaded(span)) => {
                self.server.report_load(now, &mut self.own);
                self.placement.on_loaded(now, &mut self.own.membership, span);
                self.follow_up(now);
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
