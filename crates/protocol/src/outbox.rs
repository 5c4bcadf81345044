//! A node's outputs, and its account of its own uplink.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashSet;

use crate::membership::Action;
use crate::{Contact, Link, MAX_FRAME_BYTES, Message, NodeConfig, NodeId, Output, Time};

/// Even without chunking no more is handed over at once, or a node would seem dead while its answers waited.
const LONGEST_BURST: Duration = Duration::from_secs(1);

/// What a node has asked its driver to do.
///
/// A link sends in order, so whatever is handed to it holds up all that follows. Bulk rows are therefore
/// handed over only a little at a time, by [`Outbox::room`].
pub(crate) struct Outbox<E> {
    outputs: VecDeque<Output<E>>,
    link: Link,
    position_bytes: u32,
    pub row_time: Duration,
    rows_a_frame: u32,
    is_chunking: bool,
    /// When the uplink will have sent all that it has been given.
    free_at: Time,
    /// How long the uplink has been kept busy in all.
    pub busy: Duration,
    /// Those who get no bulk for now, whatever room the link has. Never more than there are connections.
    pub clogged: FxHashSet<NodeId>,
}

impl<E> Outbox<E> {
    pub fn new(config: &NodeConfig) -> Outbox<E> {
        Outbox {
            outputs: VecDeque::new(),
            link: config.link,
            position_bytes: config.position_bytes,
            rows_a_frame: (MAX_FRAME_BYTES / 2 / (4 * config.model.width + 10)).max(1) as u32,
            row_time: config.link.up_time(config.position_bytes).max(Duration::from_nanos(1)),
            is_chunking: config.strategy.chunking,
            free_at: Time::ZERO,
            busy: Duration::ZERO,
            clogged: FxHashSet::default(),
        }
    }

    pub fn push(&mut self, output: Output<E>) {
        self.outputs.push_back(output);
    }

    pub fn carry_out(&mut self, now: Time, action: Action) {
        match action {
            Action::Send { to, address, message } => {
                self.charge(now, &message);
                self.push(Output::Send { to, address, message });
            }
            Action::Announce { dht_key, advert } => self.push(Output::Announce { dht_key, advert }),
            Action::Lookup(dht_key) => self.push(Output::Lookup(dht_key)),
        }
    }

    pub fn pop(&mut self) -> Option<Output<E>> {
        self.outputs.pop_front()
    }

    /// Sends to a node that listens.
    pub fn send(&mut self, now: Time, to: &Contact, message: Message) {
        self.charge(now, &message);
        self.push(Output::Send { to: to.id, address: Some(to.address.clone()), message });
    }

    /// Sends over the connection that `to` opened.
    pub fn reply(&mut self, now: Time, to: NodeId, message: Message) {
        self.charge(now, &message);
        self.push(Output::Send { to, address: None, message });
    }

    /// How long a row sent now would take to leave, in ms.
    pub fn wait_ms(&self, now: Time) -> f32 {
        crate::time::to_ms(self.free_at - now + self.row_time)
    }

    pub fn free_at(&self) -> Time {
        self.free_at
    }

    /// How many rows can be out by `horizon`. An idle link always takes one.
    pub fn room(&self, now: Time, horizon: Time) -> u32 {
        let horizon = if self.is_chunking { horizon } else { now + LONGEST_BURST };
        let rows = (horizon - now.max(self.free_at)).as_nanos() as u64 / self.row_time.as_nanos() as u64;
        (rows.min(self.rows_a_frame.into()) as u32).max(u32::from(self.free_at <= now))
    }

    fn charge(&mut self, now: Time, message: &Message) {
        let time = self.link.up_time(message.charged_bytes(self.position_bytes));
        self.free_at = self.free_at.max(now) + time;
        self.busy += time;
    }
}
