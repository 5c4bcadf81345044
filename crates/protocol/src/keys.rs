//! Signatures, which the driver makes and checks, and the secrets that guard a client's hops.

use std::fmt::Debug;

use serde::{Deserialize, Serialize};
use siphasher::sip128::SipHasher24;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::{HopKey, NodeConfig, NodeId, SessionId};

/// A node's private key, and the means to check others' signatures.
pub trait Keys: Debug + Send + Sync {
    /// Signs as this node.
    fn sign(&self, text: &[u8]) -> Signature;

    /// Whether `signer` made `signature` for `text`. It may take as long as handling ten messages.
    fn check(&self, signer: NodeId, text: &[u8], signature: &Signature) -> bool;
}

/// An Ed25519 signature, in halves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(pub [[u8; 32]; 2]);

/// For simulations, where ids are no keys: signatures that stop only those who do not try to fake them.
#[derive(Debug)]
pub struct ToyKeys(pub NodeId);

impl Keys for ToyKeys {
    fn sign(&self, text: &[u8]) -> Signature {
        let hash = xxh3_128_with_seed(text, self.0.short());
        Signature(bytemuck::cast([hash; 4]))
    }

    fn check(&self, signer: NodeId, text: &[u8], signature: &Signature) -> bool {
        ToyKeys(signer).sign(text) == *signature
    }
}

/// A secret from which others are derived. One that a client shares with a hop makes the passes of its feeders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal(pub [u8; 16]);

impl Seal {
    /// A node's own. Its RNG would not do, since their rolls give their state away.
    pub(crate) fn of_node(config: &NodeConfig) -> Seal {
        let signature = config.keys.sign(&[b"relay-chain seal\0", &config.seed.to_le_bytes()[..]].concat());
        Seal::default().derive(signature.0.as_flattened())
    }

    /// The name of a client's new hop.
    pub(crate) fn hop_key(self, session: SessionId, epoch: u32) -> HopKey {
        HopKey {
            session,
            epoch,
            secret: self.derive(bytemuck::cast_slice(&[session.0, epoch.into()])).short(),
        }
    }

    /// What a client shares with that hop alone.
    pub(crate) fn of_hop(self, key: HopKey) -> Seal {
        self.derive(&key.secret.to_le_bytes())
    }

    /// What lets `feeder`, and nobody else, write to the hop.
    pub fn pass(self, feeder: NodeId) -> u64 {
        self.derive(&feeder.0).short()
    }

    fn derive(self, label: &[u8]) -> Seal {
        Seal(SipHasher24::new_with_key(&self.0).hash(label).as_bytes())
    }

    fn short(self) -> u64 {
        u128::from_le_bytes(self.0) as u64
    }
}
