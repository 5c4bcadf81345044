//! One session, as its client runs it.
//!
//! A session is a row of tapes, one for each boundary of its chain, and a row of hops between them. Rows flow
//! from each tape through a hop to the next tape, and each row on the last tape gives a token for the first.
//! A repair is nothing special: a new hop is simply far behind its tape.

mod delivery;
mod hop;
mod search;
mod watch;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;

use self::delivery::Delivery;
use self::hop::Hop;
use self::search::Search;
use crate::client::Shared;
use crate::feed::BULK_SLICE;
use crate::tape::Tape;
use crate::*;

/// How often a session that is not flowing is looked after.
const TICK: Duration = Duration::from_millis(100);

pub(crate) struct Session {
    id: SessionId,
    request: Request,
    /// Breaks ties of rank.
    ticket: u32,
    /// By boundary. The first holds the tokens, and the last the outputs that they were sampled from.
    tapes: BTreeMap<u16, Tape>,
    /// In order of their blocks, with gaps where hops were lost.
    chain: Vec<Hop>,
    epoch: u32,
    delivery: Delivery,
    search: Search,
    /// Where the newest row's time has gone so far.
    spent: Spent,
    tended: Time,
    next_tend: Time,
    is_over: bool,
}

impl Session {
    pub fn new(now: Time, shared: &mut Shared, id: SessionId, request: Request) -> Session {
        let model = &shared.config.model;
        let positions = request.positions();
        let mut tokens = Tape::new(model, 0, 0..positions);
        request.prompt.iter().for_each(|&token| tokens.push_token(token));
        let outputs = Tape::new(model, model.blocks, tokens.end() - 1..positions);
        Session {
            id,
            request,
            ticket: shared.dice.random(),
            tapes: BTreeMap::from([(0, tokens), (model.blocks, outputs)]),
            chain: Vec::new(),
            epoch: 0,
            delivery: Delivery::new(now),
            search: Search::default(),
            spent: Spent::default(),
            tended: now,
            next_tend: now,
            is_over: false,
        }
    }

    pub fn on_message(&mut self, now: Time, shared: &mut Shared, from: NodeId, message: Message) {
        let find =
            |key: HopKey| self.chain.iter().position(|hop| hop.key == key && hop.card.contact.id == from);
        match message {
            Message::Outputs { key, rows, input_hash, spent } => {
                if let Some(index) = find(key) {
                    self.spent = spent;
                    self.on_outputs(now, shared, index, rows, input_hash);
                }
                return;
            }
            Message::Status(status) => match find(status.key) {
                Some(index) => self.on_status(now, shared, index, &status),
                None => shared.view.answered(now, from, None),
            },
            Message::Refused { key, reason, .. } => {
                if let Some(index) = find(key) {
                    self.on_refused(now, shared, index, reason);
                }
            }
            Message::Offer { rooms, .. } => {
                self.search.on_offer(now, &mut shared.view, from, rooms);
                // Offers come by the dozen, and are weighed together at the next tick.
                return;
            }
            _ => {}
        }
        self.next_tend = now;
    }

    pub fn on_view_changed(&mut self, now: Time) {
        self.next_tend = self.next_tend.min(if self.chain.is_empty() { now } else { now + TICK });
    }

    /// Does all that is due, and says when to be called again: never, once the session is over.
    pub fn advance(&mut self, now: Time, shared: &mut Shared) -> Option<Time> {
        if !self.is_over && now >= self.wake() {
            self.tend(now, shared);
        }
        if self.is_over {
            return None;
        }
        let more_to_send = self.feed(now, shared).then(|| shared.outbox.free_at());
        [self.wake()].into_iter().chain(more_to_send).min()
    }

    /// Frees the chain.
    pub fn close(&mut self, now: Time, shared: &mut Shared) {
        self.is_over = true;
        self.chain.drain(..).for_each(|hop| hop.close(now, shared));
    }

    /// When it next needs tending: as planned, or when a token becomes overdue.
    fn wake(&self) -> Time {
        let alarm = self.delivery.alarm().filter(|&alarm| alarm > self.tended);
        alarm.map_or(self.next_tend, |alarm| alarm.min(self.next_tend))
    }

    fn tend(&mut self, now: Time, shared: &mut Shared) {
        self.tended = now;
        self.drop_silent_hops(now, shared);
        self.drop_leaving_hops(now, shared);
        let stall = self.mend(now, shared);
        self.report(now, shared, stall);
        if !self.is_over {
            self.next_tend = self.send_orders(now, shared);
            if !self.is_whole(shared) || self.delivery.is_overdue(now) {
                self.next_tend = self.next_tend.min(now + TICK);
            }
        }
    }

    fn on_outputs(&mut self, now: Time, shared: &mut Shared, index: usize, rows: Rows, input_hash: u64) {
        let span = self.chain[index].span;
        let from_our_inputs = self.tapes[&span.start].hash_at(rows.end().wrapping_sub(1)) == Some(input_hash);
        let tape = self.tapes.get_mut(&span.end).expect("each hop has its tapes");
        if !from_our_inputs || tape.accept(rows).is_err() {
            return self.fail(now, shared, GenerateError::Contradiction { boundary: span.end });
        }
        if span.end == shared.config.model.blocks {
            self.sample_next(now, shared);
        }
    }

    /// Sends hops the inputs that they lack. True if some must wait for the uplink.
    fn feed(&mut self, now: Time, shared: &mut Shared) -> bool {
        // A prompt waits for a whole chain, as a session that is refused should cost nobody any work.
        if self.delivery.routed.is_none() || self.delivery.is_held {
            return false;
        }
        let mut more = false;
        for hop in self.chain.iter_mut().filter(|hop| hop.is_granted) {
            let tape = &self.tapes[&hop.span.start];
            while let Some(rows) = hop.feed.take(tape, shared.outbox.room(now, now + BULK_SLICE)) {
                let spent = match hop.span.start {
                    0 => Spent::default(),
                    _ => Spent { link_ms: self.spent.link_ms + shared.outbox.wait_ms(now), ..self.spent },
                };
                shared.outbox.send(now, &hop.card.contact, Message::Inputs { key: hop.key, rows, spent });
            }
            more |= hop.feed.backlog(tape) > 0;
        }
        more
    }

    /// The runs of blocks that have no hop.
    fn gaps(&self, shared: &Shared) -> Vec<Span> {
        route::holes(Span::new(0, shared.config.model.blocks), self.chain.iter().map(|hop| hop.span))
    }

    /// Whether every block has a hop, and each is granted.
    fn is_whole(&self, shared: &Shared) -> bool {
        let granted = self.chain.iter().filter(|hop| hop.is_granted);
        granted.map(|hop| hop.span.len()).sum::<u16>() == shared.config.model.blocks
    }

    fn need(&self, span: Span) -> Need {
        let delivered = self.delivery.delivered;
        Need {
            span,
            positions: self.request.positions(),
            claim: if delivered == 0 { Claim::New } else { Claim::Repair },
            rank: u64::from(delivered) << 32 | u64::from(self.ticket),
        }
    }

    fn emit(&self, shared: &mut Shared, event: SessionEvent) {
        shared.outbox.push(Output::Event((self.id, event)));
    }

    fn fail(&mut self, now: Time, shared: &mut Shared, error: GenerateError) {
        self.close(now, shared);
        self.emit(shared, SessionEvent::Failed(error));
    }
}

impl Request {
    /// How many positions pass the blocks. The last token is not fed back.
    fn positions(&self) -> u32 {
        self.prompt.len() as u32 + self.max_tokens - 1
    }
}
