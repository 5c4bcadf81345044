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
    /// To trade some such blocks for fewer others is no gain, since each trade costs a download.
    pub fn shortfall(&self, index: usize, place: Span) -> [usize; 2] {
        let own = self.holders[index].span;
        [1, 2].map(|enough| {
            let now = self.counts.iter().filter(|&&count| count < enough).count();
            let gained = self.held_by(enough - 1, place, own);
            let lost = self.held_by(enough, own, place);
            if lost == 0 { now - gained } else { now + lost.saturating_sub(gained) }
        })
    }

    /// Whether the holder at `index` can go to `place`, and take no block's last holder away.
    pub fn is_safe(&self, index: usize, place: Span) -> bool {
        self.held_by(1, self.holders[index].span, place) == 0
    }

    /// Whether there is a hole, and no spare peer. That would close it by itself, and disturb fewer sessions than a row of slides.
    pub fn needs_slides(&self) -> bool {
        let is_spare = |(index, it): (usize, &Holder)| {
            !it.span.is_empty() && !it.is_pinned && self.is_safe(index, Span::EMPTY)
        };
        self.counts.contains(&0) && !self.holders.iter().enumerate().any(is_spare)
    }

    /// How many blocks of `span`, outside `except`, have just so many `holders`.
    fn held_by(&self, holders: u16, span: Span, except: Span) -> usize {
        span.blocks().filter(|&it| !except.contains(it) && self.counts[usize::from(it)] == holders).count()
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
