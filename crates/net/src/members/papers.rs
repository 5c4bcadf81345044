//! What a founder signs: a certificate for each invitation, and each removal.

use std::fmt;
use std::str::FromStr;

use relay_protocol::{Keys, NodeId, Signature};
use serde::{Deserialize, Serialize};

use crate::{Identity, NetError};

/// What the founder calls a member. It is in lower case, and safe to show on a terminal.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct MemberName(String);

/// The founder's word that the holder of a key is a member.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Certificate {
    pub name: MemberName,
    /// The [`Removal::removed_ms`] of the name's last removal before it was made, or 0. Any later one voids it, whatever the
    /// founder's clock said at either.
    pub follows_ms: u64,
    signature: Signature,
}

/// The secret part of a member's invitation.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Pass {
    pub(crate) founder: NodeId,
    secret: [u8; 32],
    pub(crate) certificate: Certificate,
}

/// The founder's word that all invitations that bear a name are void, but for those that were made in the knowledge of this.
///
/// It needs no record of those invitations, and nothing takes it back. So lists of removals are merged, and never replaced.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Removal {
    /// Who is removed.
    pub name: MemberName,
    /// In milliseconds since 1970, by the founder's clock, but always after the name's removal before.
    pub removed_ms: u64,
    signature: Signature,
}

/// Each kind of text that is signed has a number of its own, so that no signature passes for another.
#[derive(Serialize)]
pub(crate) enum Statement<'a> {
    /// By the founder.
    IsMember { name: &'a MemberName, follows_ms: u64, key: NodeId },
    /// By the founder.
    IsRemoved { name: &'a MemberName, removed_ms: u64 },
    /// By a member.
    RunsNode(NodeId),
}

impl Statement<'_> {
    pub fn sign(&self, signer: &Identity) -> Signature {
        signer.sign(&self.text())
    }

    pub fn is_signed(&self, signer: NodeId, signature: &Signature) -> bool {
        Identity::has_signed(signer, &self.text(), signature)
    }

    fn text(&self) -> Vec<u8> {
        postcard::to_extend(self, b"relay-chain members".to_vec()).expect("it is plain data")
    }
}

impl MemberName {
    pub(crate) const MOST_BYTES: usize = 32;

    /// That of the founder's own nodes, which nobody else can have.
    pub fn founder() -> MemberName {
        MemberName("founder".into())
    }
}

impl FromStr for MemberName {
    type Err = NetError;

    fn from_str(text: &str) -> Result<MemberName, NetError> {
        text.to_lowercase().try_into()
    }
}

impl TryFrom<String> for MemberName {
    type Error = NetError;

    fn try_from(name: String) -> Result<MemberName, NetError> {
        let is_plain = name.starts_with(char::is_alphanumeric)
            && name.chars().all(|c| c.is_alphanumeric() || ".-_@".contains(c));
        (is_plain && name.len() <= MemberName::MOST_BYTES)
            .then_some(MemberName(name))
            .ok_or(NetError::BadName)
    }
}

impl fmt::Display for MemberName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

impl Certificate {
    pub fn is_of(&self, key: NodeId, founder: NodeId) -> bool {
        let Certificate { name, follows_ms, signature } = self;
        Statement::IsMember { name, follows_ms: *follows_ms, key }.is_signed(founder, signature)
    }
}

impl Pass {
    pub(crate) fn issue(founder: &Identity, secret: [u8; 32], name: MemberName, follows_ms: u64) -> Pass {
        let key = Identity::from_secret(secret).id();
        let signature = Statement::IsMember { name: &name, follows_ms, key }.sign(founder);
        Pass { founder: founder.id(), secret, certificate: Certificate { name, follows_ms, signature } }
    }

    /// The time of the removal that it is made to follow, or 0.
    pub fn follows_ms(&self) -> u64 {
        self.certificate.follows_ms
    }

    pub(crate) fn secret(&self) -> [u8; 32] {
        self.secret
    }
}

impl fmt::Debug for Pass {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the pass of {}", self.certificate.name)
    }
}

impl Removal {
    pub(crate) fn issue(founder: &Identity, name: MemberName, removed_ms: u64) -> Removal {
        let signature = Statement::IsRemoved { name: &name, removed_ms }.sign(founder);
        Removal { name, removed_ms, signature }
    }

    pub(crate) fn is_by(&self, founder: NodeId) -> bool {
        Statement::IsRemoved { name: &self.name, removed_ms: self.removed_ms }
            .is_signed(founder, &self.signature)
    }

    /// Whether it voids an invitation of its name that follows the removal at that time.
    pub fn voids(&self, follows_ms: u64) -> bool {
        follows_ms < self.removed_ms
    }
}
