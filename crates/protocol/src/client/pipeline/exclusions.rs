//! The peers that a pipeline must not use, and for which blocks.

use rustc_hash::FxHashSet;

use crate::routing::holes;
use crate::{NodeId, Span};

#[derive(Default)]
pub(in crate::client) struct Exclusions {
    /// These may serve only blocks that are reserved for them.
    pub peers: FxHashSet<NodeId>,
    /// Blocks in which one peer alone may be given a new replica, or none may.
    pub reserved: Vec<(Option<NodeId>, Span)>,
    /// These stand by for another pipeline, which would lose them for good if this one took them into its route. Only a repair is worth that.
    pub spares: Vec<NodeId>,
}

impl Exclusions {
    /// Whether a replica that the pipeline has may be used.
    pub fn allows(&self, peer: NodeId, blocks: Span) -> bool {
        !self.peers.contains(&peer)
            || self.reserved.iter().any(|&(holder, span)| holder == Some(peer) && span.covers(blocks))
    }

    /// Whether `peer` may be given a new replica of all these `blocks`.
    pub fn may_open(&self, peer: NodeId, blocks: Span) -> bool {
        self.open_parts(peer, blocks)[..] == [blocks]
    }

    /// The parts of `blocks` in which `peer` may be given a new replica.
    pub fn open_parts(&self, peer: NodeId, blocks: Span) -> smallvec::SmallVec<[Span; 1]> {
        let reserved =
            |is_own| self.reserved.iter().filter(move |it| (it.0 == Some(peer)) == is_own).map(|it| it.1);
        if self.peers.contains(&peer) {
            reserved(true).map(|span| span.intersect(blocks)).filter(|span| !span.is_empty()).collect()
        } else if reserved(false).any(|span| span.overlaps(blocks)) {
            holes(blocks, reserved(false)).into()
        } else {
            [blocks].into()
        }
    }
}
