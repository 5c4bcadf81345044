//! The dials to relayed peers' *homes*: the addresses at which their own machine or network can call them with no relay.

use std::time::{Duration, Instant};

use libp2p::swarm::ConnectionId;
use relay_protocol::{Contact, NodeId};
use rustc_hash::FxHashMap;

/// A machine of the same network has answered by then.
const HEAD_START: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct HomeDials(FxHashMap<NodeId, HomeDial>);

struct HomeDial {
    connection: ConnectionId,
    began: Instant,
    /// The relay that is to be dialed if this dial fails or is late.
    next: Option<Contact>,
}

impl HomeDials {
    pub fn add(&mut self, peer: NodeId, connection: ConnectionId, next: Option<Contact>) {
        self.0.insert(peer, HomeDial { connection, began: Instant::now(), next });
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has(&self, peer: NodeId) -> bool {
        self.0.contains_key(&peer)
    }

    /// Whether `relay` has to wait, since the dial to the home of `peer` has its head start.
    pub fn defers(&mut self, peer: NodeId, relay: &Contact) -> bool {
        self.0.get_mut(&peer).and_then(|dial| dial.next.as_mut()).map(|next| next.clone_from(relay)).is_some()
    }

    /// A dial has succeeded or failed. Gives its peer, if a relay has waited for it.
    pub fn end(&mut self, connection: ConnectionId) -> Option<(NodeId, Contact)> {
        let (&peer, _) = self.0.iter().find(|(_, dial)| dial.connection == connection)?;
        Some((peer, self.0.remove(&peer)?.next?))
    }

    /// The peers whose relays have waited long enough.
    pub fn take_late(&mut self) -> Vec<(NodeId, Contact)> {
        let late = self.0.iter_mut().filter(|(_, dial)| dial.began.elapsed() >= HEAD_START);
        late.filter_map(|(&peer, dial)| Some((peer, dial.next.take()?))).collect()
    }
}
