//! The limit on the dials that others make a peer begin, as a client does by naming a source in a spec.
//!
//! Each takes a file for up to 5 s. Below the limit one address may cause any number, since a gateway speaks for many.
//! Beyond it every address still gets a few. If many addresses together ask for more than the files allow, the transport
//! cuts the oldest dials short, which are those that nobody answers.

use std::time::Instant;

use libp2p::swarm::ConnectionId;
use relay_protocol::{Message, NodeId, SourceIp};

use crate::open_files;
use crate::settings::DIAL_TIMEOUT;

/// Beyond this many, or an eighth of the process's files, only [`FEW`] are begun for a cause.
const MOST: usize = 512;
const FEW: usize = 8;
/// It takes 2,000 addresses to fill the list.
const MOST_COUNTED: usize = 16_384;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Cause {
    /// The state machine's own plans, which bound themselves.
    Own,
    /// A message from this address.
    Asked(SourceIp),
    /// A subscription that is repeated, which some client has asked for earlier.
    Repeated,
}

impl Cause {
    pub fn of(message: &Message, asker: Option<SourceIp>) -> Cause {
        match (asker, message) {
            (Some(source), _) => Cause::Asked(source),
            (None, Message::Subscribe(_)) => Cause::Repeated,
            (None, _) => Cause::Own,
        }
    }
}

/// What ends a dial before its time is up. No other connection to its node does, or a stranger could free its places
/// by calling under the names that it had this node dial.
#[derive(Clone, Copy, PartialEq)]
pub enum Way {
    Straight(ConnectionId),
    /// Through a relay, which takes two dials: it ends when a circuit that this node has dialed is open.
    Circuit(NodeId),
}

pub struct DialLimit {
    most: usize,
    /// The dials that may still be under way, oldest first.
    pending: Vec<(Way, Cause, Instant)>,
}

impl DialLimit {
    pub fn new() -> DialLimit {
        DialLimit { most: (open_files::limit() / 8).min(MOST), pending: Vec::new() }
    }

    /// Says whether a dial may begin, and counts it if so.
    pub fn admit(&mut self, way: Way, cause: Cause, now: Instant) -> bool {
        if cause == Cause::Own {
            return true;
        }
        self.pending.drain(..self.pending.partition_point(|&(.., began)| now - began > DIAL_TIMEOUT));
        let its = || self.pending.iter().filter(|&&(_, other, _)| other == cause).count();
        let count = self.pending.len();
        let has_room = count < self.most || count < MOST_COUNTED && its() < FEW;
        if has_room {
            self.pending.push((way, cause, now));
        }
        has_room
    }

    /// While dials may be cut short, one that fails counts for its full time. Otherwise those who asked for them could
    /// ask again at once, and so cut every dial short.
    pub fn on_failed(&mut self, way: Way) {
        if self.pending.len() < 2 * self.most {
            self.on_ended(way);
        }
    }

    /// A dial has succeeded, or has not begun.
    pub fn on_ended(&mut self, way: Way) {
        if let Some(at) = self.pending.iter().position(|&(other, ..)| other == way) {
            self.pending.remove(at);
        }
    }
}
