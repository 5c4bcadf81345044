//! The peers that a pipeline must not use, and for which blocks.

use std::borrow::Cow;

use rustc_hash::FxHashSet;

use crate::routing::holes;
use crate::{NodeId, Span};

#[derive(Clone, Default)]
pub(in crate::client) struct Exclusions {
    /// These may serve only blocks that are reserved for them.
    pub peers: FxHashSet<NodeId>,
    /// Blocks in which one peer alone may be given a new replica, or none may.
    pub reserved: Vec<(Option<NodeId>, Span)>,
    /// Those for whom blocks were reserved before. They may keep their replicas.
    pub relieved: Vec<(NodeId, Span)>,
    /// Those for whom blocks would be reserved next. They may only stand by.
    pub heirs: Vec<(NodeId, Span)>,
}

impl Exclusions {
    /// Whether a replica that the pipeline has may be used.
    pub fn allows(&self, peer: NodeId, blocks: Span) -> bool {
        !self.peers.contains(&peer)
            || self.reserved.iter().any(|&(holder, span)| holder == Some(peer) && span.covers(blocks))
            || self.relieved.iter().any(|&(holder, span)| holder == peer && span.covers(blocks))
    }

    /// What would hold if the heirs had taken over.
    pub fn for_standbys(&self) -> Cow<'_, Exclusions> {
        if self.heirs.is_empty() {
            return Cow::Borrowed(self);
        }
        let inherited = || self.heirs.iter().map(|&(_, span)| span);
        let rest = |&(holder, span): &_| holes(span, inherited()).into_iter().map(move |part| (holder, part));
        let heirs = self.heirs.iter().map(|&(heir, span)| (Some(heir), span));
        let holders = self.reserved.iter().filter_map(|&(holder, span)| Some((holder?, span)));
        Cow::Owned(Exclusions {
            reserved: self.reserved.iter().flat_map(rest).chain(heirs).collect(),
            relieved: holders.chain(self.relieved.iter().copied()).collect(),
            ..self.clone()
        })
    }

    /// Whether some of `blocks` are reserved for another than `peer`.
    pub fn reserves_for_others(&self, peer: NodeId, blocks: Span) -> bool {
        self.reserved.iter().any(|&(holder, span)| holder != Some(peer) && span.overlaps(blocks))
    }

    /// Whether `peer` may be given a new replica of all these `blocks`.
    pub fn may_open(&self, peer: NodeId, blocks: Span) -> bool {
        self.open_parts(peer, blocks)[..] == [blocks]
    }

    /// The parts of `blocks` in which `peer` may be given a new replica. None has both reserved blocks and others, as only those need a witness.
    pub fn open_parts(&self, peer: NodeId, blocks: Span) -> smallvec::SmallVec<[Span; 1]> {
        let own = self.reserved.iter().filter(|it| it.0 == Some(peer)).map(|it| it.1.intersect(blocks));
        let own = own.filter(|span| !span.is_empty());
        if self.peers.contains(&peer) {
            own.collect()
        } else if self.reserved.is_empty() {
            [blocks].into()
        } else {
            own.chain(holes(blocks, self.reserved.iter().map(|it| it.1))).collect()
        }
    }
}
