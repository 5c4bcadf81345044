//! One session's passage through some of a peer's blocks.

use std::time::Duration;

use relay_model::ModelInfo;

use crate::feed::Feed;
use crate::tape::Tape;
use crate::time::to_ms;
use crate::*;

/// A client renews its hops three times within this.
const LEASE: Duration = Duration::from_secs(30);

pub(super) struct Hop {
    pub client: NodeId,
    pub slot: Slot,
    /// The client's latest word.
    pub order: Order,
    pub lease_ends: Time,
    pub inputs: Tape,
    pub outputs: Tape,
    /// Positions in the caches.
    pub computed: u32,
    pub feed: Feed,
    /// Whether it is in line for a batch, or in one.
    pub is_queued: bool,
    /// Where the newest row's time has gone, up to `since`.
    pub spent: Spent,
    pub since: Time,
}

impl Hop {
    pub fn new(now: Time, model: &ModelInfo, client: NodeId, slot: Slot, order: &Order) -> Hop {
        let Need { span, positions, .. } = order.need;
        Hop {
            client,
            slot,
            order: order.clone(),
            lease_ends: now + LEASE,
            inputs: Tape::new(model, span.start, 0..positions),
            outputs: Tape::new(model, span.end, order.outputs_from..positions),
            computed: 0,
            feed: Feed { next: order.outlet.from.max(order.outputs_from) },
            is_queued: false,
            spent: Spent::default(),
            since: now,
        }
    }

    /// Follows a later order. Its room stays as it was granted.
    pub fn obey(&mut self, now: Time, order: &Order) {
        self.lease_ends = now + LEASE;
        if order.serial > self.order.serial {
            if order.outlet.serial != self.order.outlet.serial {
                self.feed.next = order.outlet.from.max(self.outputs.base());
            }
            self.order = Order { need: Need { rank: order.need.rank, ..self.order.need }, ..order.clone() };
        }
    }

    pub fn status(&self, serial: u32) -> Status {
        Status {
            key: self.order.key,
            serial,
            received: self.inputs.end(),
            computed: self.computed,
            sent: self.feed.next,
        }
    }

    /// Inputs that wait to be computed.
    pub fn backlog(&self) -> u32 {
        self.inputs.end() - self.computed
    }

    /// The job for its next `positions`.
    pub fn begin(&mut self, now: Time, positions: u32) -> Job {
        self.spent.queue_ms += to_ms(now - std::mem::replace(&mut self.since, now));
        let values = Floats::from_slice(self.inputs.values(self.computed, positions));
        let (slot, span) = (self.slot, self.order.need.span);
        Job { slot, span, start: self.computed, positions, values, sampling: None, token: None }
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
}
