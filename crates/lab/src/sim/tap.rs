//! A place between the machines and their driver, for timing faults and for planting bugs.

use std::collections::BTreeMap;

use relay_protocol::{Computed, Message, Request, SessionEvent, Work};

use crate::link::Nanos;
use crate::scenario::Fault;
use crate::world::Node;

/// Sees what the machines put out, and may meddle. By default it does not.
pub trait Tap: Send {
    /// Sees each message as it is sent, and may answer with mischief, to happen so much later.
    fn send(&mut self, _from: Node, _to: Node, _message: &Message) -> Option<(Nanos, Mischief)> {
        None
    }

    /// May change a message before it is sent, and have another follow it to the same receiver.
    fn forge(&mut self, _from: Node, _message: &mut Message) -> Option<Message> {
        None
    }

    /// Whether what one node sends to another is lost without a word.
    fn loses(&mut self, _from: Node, _to: Node) -> bool {
        false
    }

    /// May change how a session is asked. The history keeps the prompt and the sampling that the scenario drew.
    fn request(&mut self, _request: &mut Request) {}

    /// May change work before it is done.
    fn work(&mut self, _work: &mut Work) {}

    /// Sees what has been done. A batch that was interrupted has passed only some of its blocks.
    fn computed(&mut self, _computed: &Computed) {}

    /// Says what a user gets in place of `event`.
    fn event(&mut self, event: SessionEvent) -> Vec<SessionEvent> {
        vec![event]
    }
}

/// A fault that no scenario planned.
#[derive(Clone, Copy, Debug)]
pub enum Mischief {
    /// As an event would.
    Strike(Node, Fault),
    /// Breaks the connection between two nodes, which both live on.
    Reset(Node, Node),
}

/// A tap, and the mischief that it has planned.
pub(super) struct Tapping {
    pub tap: Box<dyn Tap>,
    /// By time, then by order.
    planned: BTreeMap<(Nanos, u32), Mischief>,
    count: u32,
}

impl Tapping {
    pub fn new(tap: Box<dyn Tap>) -> Tapping {
        Tapping { tap, planned: BTreeMap::new(), count: 0 }
    }

    pub fn send(&mut self, now: Nanos, from: Node, to: Node, message: &Message) {
        if let Some((delay, mischief)) = self.tap.send(from, to, message) {
            self.count += 1;
            self.planned.insert((now + delay, self.count), mischief);
        }
    }

    /// When the next mischief is due.
    pub fn next(&self) -> Option<Nanos> {
        self.planned.keys().next().map(|&(at, _)| at)
    }

    pub fn due(&mut self, now: Nanos) -> Option<Mischief> {
        self.planned.first_entry().filter(|entry| entry.key().0 <= now).map(|entry| entry.remove())
    }
}
