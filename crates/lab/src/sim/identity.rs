//! Simulated keys, from which a node's number can be read back with no table.

use relay_protocol::{Address, Contact, NodeId};

use crate::world::Node;

/// Who runs on a machine. A wiped disk loses the key, and makes someone new.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Identity {
    pub node: Node,
    /// How often its disk has been wiped.
    pub disk: u32,
}

impl Identity {
    /// Its first bytes look random, as a real key's do, and depend on the run's `salt`.
    pub fn id(self, salt: u64) -> NodeId {
        let plain = (u64::from(self.disk) << 32 | u64::from(self.node.0)).to_le_bytes();
        let mut key = [0; 32];
        key[..8].copy_from_slice(&xxhash_rust::xxh3::xxh3_64_with_seed(&plain, salt).to_be_bytes());
        key[8..16].copy_from_slice(&plain);
        NodeId(key)
    }

    pub fn of(id: &NodeId) -> Identity {
        let word = |at: usize| u32::from_le_bytes(std::array::from_fn(|i| id.0[at + i]));
        Identity { node: Node(word(8)), disk: word(12) }
    }

    /// The address is as long as a real one, since messages are charged at their true size.
    pub fn contact(self, salt: u64) -> Contact {
        let [_, a, b, c] = self.node.0.to_be_bytes();
        Contact { id: self.id(salt), address: Address(format!("/ip4/127.{a}.{b}.{c}/tcp/4001").into()) }
    }
}
