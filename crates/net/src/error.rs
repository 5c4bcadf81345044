//! Why a node could not start, or had to stop.

use std::cmp::Ordering;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use relay_model::{ModelError, ModelInfo, Part};
use relay_protocol::Span;

use crate::MemberName;

/// Why a node could not start, or had to stop.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages explain each variant and field")]
pub enum NetError {
    #[error(
        "`{0}` is not a node's address; copy one that a node printed, like /ip4/HOST/tcp/PORT/p2p/ID, or write HOST:PORT"
    )]
    BadAddress(String),
    #[error("cannot look up the host of {0}; check its spelling, and that this machine is online")]
    UnknownHost(String),
    #[error(
        "the node at {address} speaks another version of the protocol, {theirs}, and this build speaks {ours}; {}",
        who_upgrades(*.ours_is)
    )]
    OtherVersion { address: String, ours: String, theirs: String, ours_is: Option<Ordering> },
    #[error(
        "no node answers at {0}; check that it is running, that this is the address it printed, \
         and that both have the same invitation or --swarm-key, or none"
    )]
    Unreachable(String),
    #[error(
        "the swarm runs `{theirs}` and this node another model{}; leave out --model, or give the swarm's",
        tell_apart(.ours, .theirs)
    )]
    OtherModel { ours: String, theirs: String },
    #[error(
        "the swarm runs `{model}` on {} release, which computes other bits with the same weights; {}",
        match .ours_is { Some(Ordering::Less) => "a later", Some(Ordering::Greater) => "an earlier", _ => "another" },
        who_upgrades_together(*.ours_is)
    )]
    OtherArithmetic { model: String, ours_is: Option<Ordering> },
    #[error(
        "no peer has {0}, or none that has can be reached; start one with the whole model, `relay serve --join ADDRESS --model FILE`"
    )]
    NoWeights(Part),
    #[error("the disk has no room for blocks {span}{}; free some, or choose another --weights", why_kept(*.kept, *.others_bytes))]
    NoRoom { span: Span, kept: Option<Part>, others_bytes: u64, source: Box<ModelError> },
    #[error("cannot listen on {address}; choose another with --listen")]
    Listen { address: SocketAddr, source: io::Error },
    #[error("cannot keep an identity in {}; fix or delete it, or choose another --data", path.display())]
    Identity { path: PathBuf, source: io::Error },
    #[error("cannot read a swarm's key from {}; copy a member's, or make one with `relay key`", path.display())]
    BadKey { path: PathBuf, source: io::Error },
    #[error("cannot write a new key to {}; choose another file", path.display())]
    NewKey { path: PathBuf, source: io::Error },
    #[error(
        "the founder has removed `{0}` from this swarm, so this invitation no longer works; ask for a new one"
    )]
    Removed(MemberName),
    #[error("only the founder of a swarm can invite and remove its members")]
    NotFounder,
    #[error(
        "a member's name has at most {} letters, digits and `.-_@`, begins with a letter or a digit, and is not `founder`",
        MemberName::MOST_BYTES
    )]
    BadName,
    #[error("cannot create a timer; raise the limit on open files")]
    Timer(#[source] io::Error),
    #[error(transparent)]
    Model(#[from] ModelError),
    #[error("the node has stopped")]
    Stopped,
}

/// A model is named after its file, so two often have one name.
fn tell_apart(ours: &str, theirs: &str) -> String {
    if ours == theirs {
        " of that name: its files differ, or its release reads them differently".into()
    } else {
        format!(", `{ours}`")
    }
}

fn who_upgrades(ours_is: Option<Ordering>) -> &'static str {
    match ours_is {
        Some(Ordering::Less) => "this build is too old for that swarm, so upgrade it",
        Some(Ordering::Greater) => {
            "that node is too old for this build, so have it upgraded, or run its release here"
        }
        _ => "run the same release on both",
    }
}

fn who_upgrades_together(ours_is: Option<Ordering>) -> &'static str {
    match ours_is {
        Some(Ordering::Less) => "upgrade this build",
        _ => {
            "such a swarm upgrades all at once, so stop all its peers and start them upgraded, or run their release here"
        }
    }
}

fn why_kept(kept: Option<Part>, others_bytes: u64) -> String {
    let own = kept.map(|part| {
        format!(", and {part} stays on it, since it is in use or no other node has shown that it has a copy that will last")
    });
    let others = (others_bytes > 0).then(|| {
        let size = bytesize::ByteSize(others_bytes).display().si();
        format!(", and {size} are taken by other models, which a swarm may still run")
    });
    own.into_iter().chain(others).collect()
}

impl NetError {
    /// Why a node that runs `ours` cannot be in a swarm that runs `theirs`.
    pub fn mismatch(ours: &ModelInfo, theirs: &ModelInfo) -> NetError {
        if !ours.is_of_other_release_than(theirs) {
            return NetError::OtherModel { ours: ours.name.clone(), theirs: theirs.name.clone() };
        }
        let ours_is = ours.revision().zip(theirs.revision()).map(|(ours, theirs)| ours.cmp(&theirs));
        NetError::OtherArithmetic { model: ours.name.clone(), ours_is }
    }

    /// Whether a node has answered that only its release keeps out of this one's swarm.
    pub fn is_other_release(&self) -> bool {
        matches!(self, NetError::OtherArithmetic { .. } | NetError::OtherVersion { .. })
    }

    /// Whether no node answered at all, so that trying later or elsewhere may help.
    pub fn is_silence(&self) -> bool {
        matches!(self, NetError::Unreachable(_) | NetError::UnknownHost(_))
    }
}
