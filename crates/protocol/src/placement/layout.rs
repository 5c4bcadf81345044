//! Where the peers of a swarm are, or will be.

use crate::{Advert, NodeId, Span};

#[derive(Clone)]
pub(super) struct Layout {
    pub holders: Vec<Holder>,
    /// How many of them hold each block.
    pub counts: Vec<u16>,
}

#[derive(Clone, Copy)]
pub(super) struct Holder {
    pub id: NodeId,
    pub span: Span,
    pub is_pinned: bool,
}

impl Layout {
    pub fn new<'a>(blocks: u16, peers: impl Iterator<Item = (Span, &'a Advert)>) -> Layout {
        let holders =
            Vec::from_iter(peers.map(|(span, it)| Holder { id: it.contact.id, span, is_pinned: it.pinned }));
        let mut counts = vec![0; blocks.into()];
        holders.iter().for_each(|it| counts[it.span.indices()].iter_mut().for_each(|count| *count += 1));
        Layout { holders, counts }
    }

    /// How many blocks would have no holder, and how many no second one, with the holder at `index` in this `place`.
    pub fn shortfall(&self, index: usize, place: Span) -> [usize; 2] {
        let left = self.holders[index].span;
        let moved =
            |(it, count): (u16, &u16)| count + u16::from(place.contains(it)) - u16::from(left.contains(it));
        [1, 2].map(|enough| (0..).zip(&self.counts).map(moved).filter(|&count| count < enough).count())
    }

    /// Whether the holder at `index` can go to `place`, and take no block's last holder away.
    pub fn is_safe(&self, index: usize, place: Span) -> bool {
        self.holders[index].span.blocks().all(|it| place.contains(it) || self.counts[usize::from(it)] > 1)
    }

    /// Whether that move is safe and lowers the shortfall.
    pub fn is_of_use(&self, index: usize, place: Span) -> bool {
        let is_thin = self.counts[place.indices()].iter().any(|&count| count < 2);
        is_thin
            && self.is_safe(index, place)
            && self.shortfall(index, place) < self.shortfall(index, self.holders[index].span)
    }

    pub fn with(mut self, index: usize, place: Span) -> Layout {
        let left = std::mem::replace(&mut self.holders[index].span, place);
        left.indices().for_each(|block| self.counts[block] -= 1);
        place.indices().for_each(|block| self.counts[block] += 1);
        self
    }
}
