//! Signatures, which the driver makes and checks, and the secrets that guard a client's replicas.
//!
//! `docs/PROTOCOL.md` defines a reader's first capability token, from a 128-bit SipHash. For a tap, the token is combined by
//! XOR with the first 8 bytes of the SipHash of the ASCII bytes `tap`, keyed with that whole hash. So a tap's reader can ask
//! for nothing else.
//!
//! A peer whose token was revoked, and that is taken back, gets the token of its next *generation*, from 1 on. That is the
//! SipHash of the generation's two bytes, low byte first, keyed with the same whole hash: its first 8 bytes, shifted left by 16
//! bits, with the generation in those bits.

use std::fmt::Debug;

use serde::{Deserialize, Serialize};
use siphasher::sip128::SipHasher24;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::{NodeId, ReplicaId, SessionId};

/// A replica remembers this many revoked capability tokens, and then forgets the oldest.
pub(crate) const MOST_REVOKED: usize = 256;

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

/// A secret from which others are derived. The one that a client shares with a replica makes its readers' capability tokens.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(pub [u8; 16]);

impl Secret {
    /// A node's own. Its RNG would not do, since that generator's outputs give its state away.
    pub(crate) fn of_node(keys: &dyn Keys, seed: u64) -> Secret {
        let signature = keys.sign(&[b"relay-chain secret\0", &seed.to_le_bytes()[..]].concat());
        Secret::default().derive(signature.0.as_flattened())
    }

    /// The name of a client's new replica.
    pub(crate) fn replica_id(self, session: SessionId, epoch: u32) -> ReplicaId {
        ReplicaId {
            session,
            epoch,
            nonce: self.derive(bytemuck::cast_slice(&[session.0, epoch.into()])).short(),
        }
    }

    /// What a client shares with that replica alone.
    pub(crate) fn of_replica(self, id: ReplicaId) -> Secret {
        self.derive(&id.nonce.to_le_bytes())
    }

    /// The token that lets `reader`, and nobody else, subscribe to the replica.
    pub fn capability(self, reader: NodeId) -> u64 {
        self.derive(&reader.0).short()
    }

    /// The token for a `reader` that has had so many revoked. Any but the first names its `generation` in its lowest 16 bits.
    pub(crate) fn capability_of(self, reader: NodeId, generation: u16) -> u64 {
        match generation {
            0 => self.capability(reader),
            _ => {
                self.derive(&reader.0).derive(&generation.to_le_bytes()).short() << 16 | u64::from(generation)
            }
        }
    }

    /// What a reader's token is XORed with to open only the replica's tap. The plain token of a last hop would let a standby take over the ring.
    pub fn tap_mask(self, reader: NodeId) -> u64 {
        self.derive(&reader.0).derive(b"tap").short()
    }

    /// Whether `capability` is one of the tokens of `reader`.
    pub(crate) fn is_capability(self, reader: NodeId, capability: u64) -> bool {
        capability == self.capability(reader) || capability == self.capability_of(reader, capability as u16)
    }

    fn derive(self, label: &[u8]) -> Secret {
        Secret(SipHasher24::new_with_key(&self.0).hash(label).as_bytes())
    }

    fn short(self) -> u64 {
        u128::from_le_bytes(self.0) as u64
    }
}
