//! The holes that a node has punched. With no relay left, two nodes cannot agree on a new one. But if both keep dialing the address
//! that worked, each in the part that it had, their dials meet once a cut has healed.

use std::collections::VecDeque;

use libp2p::swarm::ConnectionId;
use libp2p::{Multiaddr, PeerId};
use rustc_hash::FxHashMap;

/// Beyond so many closed holes, the oldest is forgotten.
const MOST_CLOSED: usize = 8;

#[derive(Clone)]
pub struct Hole {
    pub peer: PeerId,
    pub address: Multiaddr,
    /// Whether this side acts as if it had been called.
    pub leads: bool,
}

#[derive(Default)]
pub struct Holes {
    open: FxHashMap<ConnectionId, Hole>,
    /// The latest first.
    closed: VecDeque<Hole>,
}

impl Holes {
    pub fn on_punched(&mut self, connection: ConnectionId, hole: Hole) {
        self.closed.retain(|old| old.peer != hole.peer);
        self.open.retain(|_, old| old.peer != hole.peer);
        self.open.insert(connection, hole);
    }

    pub fn on_closed(&mut self, connection: ConnectionId) {
        if let Some(hole) = self.open.remove(&connection) {
            self.closed.push_front(hole);
            self.closed.truncate(MOST_CLOSED);
        }
    }

    pub fn open(&self) -> impl Iterator<Item = ConnectionId> {
        self.open.keys().copied()
    }

    pub fn closed(&self) -> impl Iterator<Item = &Hole> {
        self.closed.iter()
    }
}
