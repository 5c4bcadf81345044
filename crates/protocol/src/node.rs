//! The names of nodes, sessions and replicas, and where a node is.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// A node's Ed25519 public key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeId(pub [u8; 32]);

impl NodeId {
    /// The key's first bytes: as good as random, and enough for tables and tie-breaks.
    pub fn short(&self) -> u64 {
        u64::from_be_bytes(std::array::from_fn(|i| self.0[i]))
    }

    /// Whether it begins more like `target` than `other` does.
    pub(crate) fn is_nearer_to(&self, target: NodeId, other: NodeId) -> bool {
        let likeness = |id: &NodeId| (id.short() ^ target.short()).leading_zeros();
        likeness(self) > likeness(&other)
    }
}

impl Hash for NodeId {
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_u64(self.short());
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.short())
    }
}

/// The network address that a connection comes from. Identities are free, and these are not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SourceIp(pub u64);

/// Where a node listens. Only the driver can dial it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Address(pub Arc<str>);

impl Address {
    /// Several times the longest real one, so that a view of any adverts fits a frame.
    const MOST_BYTES: usize = 160;

    pub(crate) fn is_valid(&self) -> bool {
        self.0.len() <= Address::MOST_BYTES
    }

    /// The same for all addresses of one machine, whatever the port. Behind a relay it is the relay's. One machine may have a
    /// whole IPv6 network of 56 bits, which is what a home is usually given.
    pub(crate) fn machine(&self) -> u64 {
        let place = self.0.rsplit('@').next().unwrap_or_default();
        match place.parse::<SocketAddr>().map(|socket| socket.ip().to_canonical()) {
            Ok(IpAddr::V4(ip)) => xxh3_64(&ip.octets()),
            Ok(IpAddr::V6(ip)) => xxh3_64(&ip.octets()[..7]),
            Err(_) => xxh3_64(place.trim_end_matches(|letter: char| letter.is_ascii_digit()).as_bytes()),
        }
    }
}

/// A node, and how to reach it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    /// Who must answer there.
    pub id: NodeId,
    /// Where to dial.
    pub address: Address,
}

/// A session's name, unique within its client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId(pub u64);

/// Names one replica of one session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplicaId {
    /// The session, within its client.
    pub session: SessionId,
    /// The client raises this for each replica that it opens, so what is meant for an old one finds nothing.
    pub epoch: u32,
    /// Unguessable, so that a stranger cannot take the name first.
    pub nonce: u64,
}
