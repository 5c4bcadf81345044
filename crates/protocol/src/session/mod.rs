//! One session, as its client runs it.
//!
//! A session is a row of tapes, one for each boundary of its chain, and a row of hops between them. Rows flow
//! from hop to hop and are copied to the tapes, and each row on the last tape gives a token for the first.
//! A repair is nothing special: a new hop is simply far behind.
//!
//! Whenever anything changes the session is *tended*: it decides which hops it should have (`watch`, `mend`,
//! `detour`), who should feed each (`wiring`), and sends an order to each hop that does not know yet.
//!
//! A session trusts its peers' arithmetic. Its user talks to a `panel`, which may hold several against each other.

mod canvass;
mod chain;
mod choice;
mod crowd;
mod delivery;
mod detour;
mod dials;
mod drowning;
mod holdup;
mod home;
mod hop;
mod losses;
mod mend;
mod moves;
mod notice;
mod panel;
mod prefill;
mod rescue;
mod roll;
mod search;
mod shown;
mod standby;
mod stopwatch;
mod stripe;
mod threshold;
mod toll;
mod watch;
mod window;
mod wiring;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rustc_hash::FxHashSet;

use self::delivery::Delivery;
use self::hop::Hop;
use self::moves::Moves;
pub(crate) use self::panel::Panel;
use self::roll::Roll;
use self::search::Search;
use self::standby::Standbys;
use self::stopwatch::Stopwatch;
use self::threshold::Threshold;
use crate::client::Shared;
use crate::tape::Tape;
use crate::*;

/// How often a session that is not flowing is looked after, and one that is.
const TICK: Duration = Duration::from_millis(100);
const LONGEST_TICK: Duration = Duration::from_secs(3);

pub(crate) struct Session {
    id: SessionId,
    request: Request,
    blocks: u16,
    path: Path,
    /// Breaks ties of rank.
    ticket: u32,
    /// By boundary. The first holds the tokens, and the last the outputs that they were sampled from.
    tapes: BTreeMap<u16, Tape>,
    /// In order of their blocks. The main ones are the chain, with gaps where hops were lost.
    hops: Vec<Hop>,
    /// The last number given to an order or a stream.
    serial: u32,
    delivery: Delivery,
    threshold: Threshold,
    search: Search,
    roll: Roll,
    moves: Moves,
    standbys: Standbys,
    /// A replay is not raced again before this.
    next_rescue: Time,
    stopwatch: Stopwatch,
    /// Peers that it must not take.
    shunned: FxHashSet<NodeId>,
    /// A boundary where rows have contradicted each other. Its panel decides what becomes of it.
    doubt: Option<u16>,
    /// For its panel to pass on.
    events: Vec<SessionEvent>,
    /// How many suspects turned out to be alive.
    false_alarms: u32,
    next_renewal: Time,
    tended: Time,
    /// When its hops were last judged.
    last_effort: Time,
    next_tend: Time,
    /// When it next has something to do, unless something happens first.
    due: Time,
    is_over: bool,
}

impl Session {
    pub fn new(now: Time, shared: &mut Shared, id: SessionId, request: Request) -> Session {
        let model = &shared.config.model;
        let positions = request.positions();
        let mut tokens = Tape::new(model, 0, 0..positions);
        request.prompt.iter().for_each(|&token| tokens.push_token(token));
        let (blocks, outputs_from) = request.tap.map_or((model.blocks, tokens.end() - 1), |tap| (tap, 0));
        let outputs = Tape::new(model, blocks, outputs_from..positions);
        let path = match shared.config.strategy.path {
            Path::Ring if request.caller_chooses || request.sampling.needs_history() => Path::Relay,
            path => path,
        };
        Session {
            id,
            blocks,
            path,
            ticket: shared.rng.random(),
            delivery: Delivery::new(now, tokens.end()),
            tapes: BTreeMap::from([(0, tokens), (blocks, outputs)]),
            request,
            hops: Vec::new(),
            serial: 0,
            threshold: Threshold::Before(1),
            search: Search::default(),
            roll: Roll::default(),
            moves: Moves::default(),
            standbys: Standbys::default(),
            next_rescue: now,
            stopwatch: Stopwatch::default(),
            shunned: FxHashSet::default(),
            doubt: None,
            events: Vec::new(),
            false_alarms: 0,
            next_renewal: now,
            tended: now,
            last_effort: now,
            next_tend: now,
            due: now,
            is_over: false,
        }
    }

    pub fn on_message(&mut self, now: Time, shared: &mut Shared, from: NodeId, message: Message) {
        let find = |key: HopKey| self.hops.iter().position(|hop| hop.key == key && hop.peer() == from);
        self.due = now;
        match message {
            Message::Outputs { key, rows, input_hash, forwarded, spent } => match find(key) {
                None => {}
                Some(index) if self.hops[index].unshown.is_some() => {
                    self.hold_aside(shared, index, rows, input_hash)
                }
                Some(index) => {
                    self.delivery.on_outputs(forwarded, spent);
                    self.stopwatch.on_outputs(now, self.hops[index].span.end, &rows);
                    self.on_outputs(index, rows, input_hash);
                }
            },
            // No hop can have come so far, and sums with such figures would overflow.
            Message::Status(status) if status.received.max(status.computed) > self.request.positions() => {}
            Message::Status(status) => match find(status.key) {
                Some(index) => {
                    self.stopwatch.on_status(&status);
                    self.on_status(now, shared, index, &status);
                }
                None => shared.membership.answered(now, from, None),
            },
            Message::Alarm { key, feeder } => {
                if let Some(index) = find(key) {
                    self.on_alarm(now, shared, index, feeder);
                }
            }
            Message::Refused { key, reason, .. } => {
                if let Some(index) = find(key) {
                    self.check_refusal(now, &mut shared.membership, &self.hops[index], reason);
                    self.on_refused(now, index, reason);
                }
            }
            // No peer has more stretches of room than there are blocks, and an offer is kept for a while.
            Message::Offer { rooms, .. } if rooms.len() > self.blocks.into() => {}
            // Offers come by the dozen, and are weighed together at the next tick.
            Message::Offer { rooms, .. } => self.search.on_offer(now, &mut shared.membership, from, rooms),
            _ => {}
        }
    }

    pub fn on_membership_changed(&mut self, now: Time) {
        self.tend_by(if self.hops.is_empty() { now } else { now + TICK });
    }

    /// Does all that is due, and says when to be called again: never, once the session is over.
    pub fn advance(&mut self, now: Time, shared: &mut Shared) -> Option<Time> {
        if now >= self.due && !self.is_over {
            let standing = (self.delivery.is_sampling, self.doubt);
            if now >= self.tend_at() {
                self.tend(now, shared);
            }
            self.due = self.feed(now, shared).map_or(self.tend_at(), |more| more.min(self.tend_at()));
            // Outputs that were held aside have come in, and the panel has to look at them.
            if standing != (self.delivery.is_sampling, self.doubt) {
                self.due = now;
            }
        }
        (!self.is_over).then_some(self.due)
    }

    /// Frees the chain.
    pub fn close(&mut self, now: Time, shared: &mut Shared) {
        self.is_over = true;
        self.close_where(now, shared, |_| true);
    }

    pub fn footprint(&self) -> Footprint {
        let held = self.hops.iter().filter_map(|hop| Some(hop.unshown.as_ref()?.footprint()));
        let tapes = self.tapes.values().map(Tape::footprint).sum();
        Footprint::of::<Session>(1) + Footprint::of::<Hop>(self.hops.capacity()) + tapes + held.sum()
    }

    fn tend_by(&mut self, time: Time) {
        (self.next_tend, self.due) = (self.next_tend.min(time), self.due.min(time));
    }

    /// When it next needs tending: as planned, or when a token becomes overdue.
    fn tend_at(&self) -> Time {
        let alarm = self.delivery.alarm().filter(|&alarm| alarm > self.tended);
        alarm.map_or(self.next_tend, |alarm| alarm.min(self.next_tend))
    }

    fn tend(&mut self, now: Time, shared: &mut Shared) {
        self.tended = now;
        let makes_effort = self.make_effort(now, shared);
        if makes_effort {
            self.judge_silence(now, shared);
        } else {
            self.roll = Roll::default();
        }
        self.time_hops(now, shared);
        self.take_detours(now, shared);
        let full = if makes_effort || self.delivery.delivered == 0 { self.mend(now, shared) } else { None };
        self.close_tainted(now, shared);
        self.plan_detours(now, shared);
        self.fit_tapes(shared);
        self.report(now, shared, full);
        if self.is_over {
            return;
        }
        self.wire(now, shared);
        let plans = self
            .moves
            .plans()
            .chain([self.standbys.next_look])
            .chain(self.search.dials.next_round)
            .filter(|&at| at > now);
        self.next_tend = plans.fold(now + LONGEST_TICK, Time::min).min(self.send_orders(now, shared));
        if let Some(until) = self.held_until(now) {
            // Thousands may be waiting, and each waking costs what their client lacks.
            self.next_tend = until;
        } else if !self.is_whole() || self.delivery.is_overdue(now) {
            self.next_tend = self.next_tend.min(now + TICK + shared.membership.strain.lag());
        }
    }

    /// Saves a hop's outputs, and checks that it computed them from the outputs of the hop before.
    fn on_outputs(&mut self, index: usize, rows: Rows, input_hash: u64) {
        let hop = &mut self.hops[index];
        let mut is_true = true;
        if let Some(inputs) = self.tapes.get(&hop.span.start) {
            let reported = [hop.unchecked.take(), Some((rows.end().wrapping_sub(1), input_hash))];
            for (position, hash) in reported.into_iter().flatten() {
                match inputs.hash_at(position) {
                    Some(saved) => is_true &= saved == hash,
                    None => hop.unchecked = hop.unchecked.or(Some((position, hash))),
                }
            }
        }
        let boundary = hop.span.end;
        if !is_true || self.tapes.get_mut(&boundary).is_some_and(|tape| tape.accept(rows).is_err()) {
            self.doubt.get_or_insert(boundary);
        } else if boundary == self.blocks {
            self.offer_next();
        }
    }

    /// How many positions are known to have passed every block.
    fn confirmed(&self) -> u32 {
        let outputs = &self.tapes[&self.blocks];
        if outputs.end() > outputs.base() { outputs.end() } else { 0 }
    }

    fn need(&self, span: Span, claim: Claim) -> Need {
        let catch_up = CatchUp {
            rows: self.tapes[&0].end(),
            passes_on: true,
            wait_ms: self.search.wait_ms(claim),
            replaces: 0,
        };
        let rank = u64::from(self.delivery.delivered) << 32 | u64::from(self.ticket);
        Need {
            span,
            positions: self.request.positions(),
            steps_per_s: self.delivery.steps_per_s(),
            catch_up,
            claim,
            rank,
        }
    }

    fn next_serial(&mut self) -> u32 {
        self.serial += 1;
        self.serial
    }

    fn emit(&mut self, event: SessionEvent) {
        self.events.push(event);
    }

    fn fail(&mut self, now: Time, shared: &mut Shared, error: GenerateError) {
        self.close(now, shared);
        self.emit(SessionEvent::Failed(error));
    }
}

impl Request {
    /// How many positions pass the blocks. The last token is not fed back.
    fn positions(&self) -> u32 {
        self.prompt.len() as u32 + self.max_tokens - 1
    }
}
