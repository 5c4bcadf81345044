//! A session's unverified blocks, and the one peer that it trusts with each.

use crate::routing::holes;
use crate::{NodeId, Span};

/// In the order of the blocks. Adjacent blocks of one peer are one span.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct SoleHolders(Vec<(NodeId, Span)>);

impl SoleHolders {
    pub fn new(blocks: Span, holder: impl Fn(u16) -> Option<NodeId>) -> SoleHolders {
        let mut spans: Vec<(NodeId, Span)> = Vec::new();
        for (block, peer) in blocks.blocks().filter_map(|block| Some((block, holder(block)?))) {
            match spans.last_mut() {
                Some((last, span)) if *last == peer && span.end == block => span.end += 1,
                _ => spans.push((peer, Span::new(block, block + 1))),
            }
        }
        SoleHolders(spans)
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, Span)> + Clone {
        self.0.iter().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn of(&self, block: u16) -> Option<NodeId> {
        self.iter().find(|(_, span)| span.contains(block)).map(|(peer, _)| peer)
    }

    pub fn has(&self, peer: NodeId) -> bool {
        self.iter().any(|(holder, _)| holder == peer)
    }

    pub fn trusts(&self, peer: NodeId, blocks: Span) -> bool {
        self.iter().any(|(holder, span)| holder == peer && span.covers(blocks))
    }

    /// Those of `blocks` that are verified.
    pub fn verified(&self, blocks: Span) -> Vec<Span> {
        holes(blocks, self.iter().map(|(_, span)| span))
    }
}
