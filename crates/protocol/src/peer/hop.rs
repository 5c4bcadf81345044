//! One session's passage through some of a peer's blocks.

use std::time::Duration;

use relay_model::ModelInfo;
use smallvec::SmallVec;

use super::backlog::Promise;
use super::door::Doors;
use super::ledger::Meter;
use crate::feed::Feed;
use crate::tape::Tape;
use crate::time::to_ms;
use crate::*;

/// A client renews its hops three times within this.
const LEASE: Duration = Duration::from_secs(30);

pub(super) struct Hop {
    pub client: NodeId,
    pub slot: Slot,
    /// The client's latest word, with the room as it was granted.
    pub order: Order,
    /// Whether its blocks end the model.
    is_last: bool,
    pub promise: Promise,
    /// When it was granted its room.
    pub admitted: Time,
    pub lease_ends: Time,
    pub inputs: Tape,
    pub outputs: Tape,
    /// Positions in the caches, or on their way there.
    pub begun: u32,
    pub computed: u32,
    /// One for each of the order's outlets.
    pub feeds: SmallVec<[Feed; 3]>,
    pub doors: Doors,
    pub meter: Meter,
    /// The last token that it sent round the ring.
    pub forwarded: Option<Forwarded>,
    /// Whether it is in line for a batch, or in one.
    pub is_queued: bool,
    /// Whether it is in line for the uplink.
    pub is_sending: bool,
    /// Where the newest row's time has gone, up to `since`.
    pub spent: Spent,
    pub since: Time,
}

impl Hop {
    pub fn new(
        now: Time,
        model: &ModelInfo,
        client: NodeId,
        slot: Slot,
        order: &Order,
        promise: Promise,
    ) -> Hop {
        let Need { span, positions, .. } = order.need;
        Hop {
            client,
            slot,
            order: order.clone(),
            is_last: span.end == model.blocks,
            promise,
            admitted: now,
            lease_ends: now + LEASE,
            inputs: Tape::new(model, span.start, 0..positions),
            outputs: Tape::new(model, span.end, order.outputs_from..positions),
            begun: 0,
            computed: 0,
            feeds: SmallVec::new(),
            doors: Doors::default(),
            meter: Meter::default(),
            forwarded: None,
            is_queued: false,
            is_sending: false,
            spent: Spent::default(),
            since: now,
        }
    }

    /// Follows an order, unless a later one came first.
    pub fn obey(&mut self, now: Time, order: &Order) {
        self.lease_ends = now + LEASE;
        if order.serial < self.order.serial {
            return;
        }
        let feed_for = |outlet: &Outlet| {
            let mut running = self.order.duty.outlets.iter().zip(&self.feeds);
            let next = running.find(|(old, _)| old.serial == outlet.serial).map(|(_, feed)| feed.next);
            Feed::new(next.unwrap_or(outlet.from.max(self.outputs.base())), outlet.urgency, outlet.mbit)
        };
        self.feeds = order.duty.outlets.iter().map(feed_for).collect();
        (self.order.serial, self.order.duty) = (order.serial, order.duty.clone());
        (self.order.need.rank, self.order.need.steps_per_s) = (order.need.rank, order.need.steps_per_s);
    }

    pub fn status(&self, now: Time, serial: u32) -> Status {
        let progress = |(outlet, feed): (&Outlet, &Feed)| {
            // Rows that wait at a shut door count as lost on the way, so that the client steps in.
            let is_shut_out = outlet.to.as_ref().is_some_and(|to| self.is_shut_out(now, to));
            let next = feed.next + if is_shut_out { feed.overdue(&self.outputs) } else { 0 };
            (next > outlet.from.max(self.outputs.base())).then_some((outlet.serial, next))
        };
        let sent = self.order.duty.outlets.iter().zip(&self.feeds).filter_map(progress).collect();
        Status { key: self.order.key, serial, received: self.inputs.end(), computed: self.computed, sent }
    }

    pub fn is_standby(&self) -> bool {
        self.order.need.claim.is_standby()
    }

    /// The position that its prompt or replay has reached. A staged standby only has to receive it.
    pub fn caught_up(&self) -> u32 {
        if self.order.need.claim == Claim::Staged { self.inputs.end() } else { self.computed }
    }

    /// Inputs that wait to be computed.
    pub fn backlog(&self) -> u32 {
        if self.order.need.claim == Claim::Staged { 0 } else { self.inputs.end() - self.begun }
    }

    /// The feeds whose receivers take them, each with its outlet's index.
    pub fn open_feeds(&self) -> impl Iterator<Item = (usize, &Feed)> {
        self.feeds.iter().enumerate().filter(|&(index, _)| self.is_open(index))
    }

    pub fn is_open(&self, outlet: usize) -> bool {
        self.may_feed(self.order.duty.outlets[outlet].to.as_ref())
    }

    /// Outputs that wait for nothing but the uplink, and are at least this urgent.
    pub fn unsent(&self, now: Time, urgency: Urgency) -> u32 {
        self.open_feeds()
            .filter(|(_, feed)| feed.urgency <= urgency && feed.rested <= now)
            .map(|(_, feed)| feed.overdue(&self.outputs))
            .sum()
    }

    /// The job for its next `positions`.
    pub fn begin(&mut self, now: Time, positions: u32) -> Job {
        self.spent.queue_ms += to_ms(now - std::mem::replace(&mut self.since, now));
        let start = self.begun;
        self.begun += positions;
        let values = Floats::from_slice(self.inputs.values(start, positions));
        let (slot, span, revocable) = (self.slot, self.order.need.span, self.order.revocable);
        Job { slot, span, start, positions, values, sampling: self.sampling(), token: None, revocable }
    }

    /// Whether `job` is the one that it is waiting for. A cut takes back the job under way.
    pub fn awaits(&self, job: &Job) -> bool {
        (self.slot, self.computed, self.begun) == (job.slot, job.start, job.start + job.positions)
    }

    pub fn finish(&mut self, now: Time, job: &Job) {
        self.spent.compute_ms += to_ms(now - std::mem::replace(&mut self.since, now));
        let width = job.values.len() / job.positions as usize;
        for (position, row) in (job.start..).zip(job.values.chunks(width)) {
            if position >= self.outputs.base() {
                self.outputs.push(self.inputs.prefix_at(position), row);
            }
        }
        self.computed += job.positions;
        self.inputs.forget_before(self.computed);
    }

    /// Only the newest position is worth sampling, and only if the client has not had it from another hop.
    fn sampling(&self) -> Option<relay_model::Sampling> {
        // Only the holder of the last block has the head's weights.
        let ring = self.order.duty.ring.as_ref().filter(|_| self.is_last)?;
        let is_wanted = self.feeds.first().is_some_and(|feed| self.begun > feed.next);
        (is_wanted && self.backlog() == 0 && self.begun < ring.until).then(|| ring.sampling.clone())
    }
}
