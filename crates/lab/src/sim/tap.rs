//! A place between the machines and their driver, for timing faults and for planting bugs.

use relay_protocol::{Message, SessionEvent, Work};

use crate::link::Nanos;
use crate::scenario::Fault;
use crate::world::Node;

/// Sees what the machines put out, and may meddle. By default it does not.
pub trait Tap {
    /// Sees each message as it is sent, and may answer with mischief, to happen so much later.
    fn send(&mut self, _from: Node, _to: Node, _message: &Message) -> Option<(Nanos, Mischief)> {
        None
    }

    /// May change work before it is done.
    fn work(&mut self, _work: &mut Work) {}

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
