//! Giving each block a second holder, in a small swarm that has just the memory for it.
//!
//! Peers of unequal sizes may make two chains in only one way, and each has chosen its span before the later ones were known.
//! Often no single move then gains anything. So all peers search for the same *layout*: two chains that the fewest moves lead to.
//! They make those moves one at a time, in an order that leaves no block without a holder. After each, the same layout is one move
//! nearer than it was, so the moves come to an end.

use crate::{Advert, NodeId, Span};

/// A swarm of more peers finds its second holders by single moves, and so does one with the memory for this many chains.
const MOST_PEERS: usize = 24;
const AMPLE_CHAINS: u32 = 3;
/// The search gives up after so many steps, which take about 15 ms. Twenty peers with nothing to spare have needed 130,000.
const MOST_STEPS: u32 = 300_000;

/// A peer that has blocks, or is about to.
#[derive(Clone, Copy)]
pub(super) struct Holder {
    id: NodeId,
    span: Span,
    is_pinned: bool,
}

/// What is next to be done.
#[derive(Debug, PartialEq)]
pub(super) enum Step {
    /// Each block has two holders.
    Done,
    Move(NodeId, Span),
}

impl Holder {
    pub fn new(advert: &Advert, span: Span) -> Holder {
        Holder { id: advert.contact.id, span, is_pinned: advert.pinned }
    }
}

/// There is none if the swarm is large, has a hole or much to spare, or if no way to two chains is found.
pub(super) fn next_step(mut holders: Vec<Holder>, blocks: u16) -> Option<Step> {
    holders.retain(|holder| !holder.span.is_empty());
    let (all, held) = (u32::from(blocks), holders.iter().map(|it| u32::from(it.span.len())).sum::<u32>());
    if holders.len() > MOST_PEERS || !(2 * all..AMPLE_CHAINS * all).contains(&held) {
        return None;
    }
    holders.sort_by_key(|holder| holder.id);
    let mut counts = vec![0; blocks.into()];
    for holder in &holders {
        counts[holder.span.indices()].iter_mut().for_each(|count| *count += 1);
    }
    match counts.iter().min()? {
        0 => return None,
        1 => {}
        _ => return Some(Step::Done),
    }
    let places = vec![None; holders.len()];
    let mut search = Search { holders: &holders, blocks, counts, places, steps: 0 };
    (1..=holders.len()).find_map(|moves| search.extend([0, 0], held - 2 * all, moves))
}

/// It lays two chains from the first block on, and always adds to the shorter.
struct Search<'a> {
    holders: &'a [Holder],
    blocks: u16,
    /// How many hold each block now.
    counts: Vec<u8>,
    /// Of the holders that are in a chain so far.
    places: Vec<Option<Span>>,
    steps: u32,
}

impl Search<'_> {
    /// The first move to a layout that continues chains with these `ends`, by at most `moves`, and with overlaps of at most `spare` blocks.
    fn extend(&mut self, ends: [u16; 2], spare: u32, moves: usize) -> Option<Step> {
        let (end, other_end) = (ends[0].min(ends[1]), ends[0].max(ends[1]));
        self.steps += 1;
        if end == self.blocks {
            return self.first_move();
        }
        // One that the chains have passed can be neither left out nor left in place, unless there is that much to spare.
        let is_passed = |span: Span| u32::from(end.saturating_sub(span.start).min(span.len())) > spare;
        let unplaced = self.holders.iter().zip(&self.places).filter(|(_, place)| place.is_none());
        if unplaced.filter(|(holder, _)| is_passed(holder.span)).count() > moves {
            return None;
        }
        for (index, holder) in self.holders.iter().enumerate() {
            if self.places[index].is_some() || self.steps > MOST_STEPS {
                continue;
            }
            let start = end.min(self.blocks - holder.span.len());
            let moved = Span::new(start, start + holder.span.len());
            let may_move = moves > 0 && !holder.is_pinned && moved != holder.span;
            let stays = holder.span.contains(end).then_some((holder.span, moves));
            for (place, moves) in stays.into_iter().chain(may_move.then(|| (moved, moves - 1))) {
                let Some(spare) = spare.checked_sub((end - place.start).into()) else { continue };
                self.places[index] = Some(place);
                let step = self.extend([place.end, other_end], spare, moves);
                self.places[index] = None;
                if step.is_some() {
                    return step;
                }
            }
        }
        None
    }

    /// If the holders can go to their places one after another, each giving up only blocks that another has.
    fn first_move(&mut self) -> Option<Step> {
        let places =
            self.holders.iter().zip(&self.places).filter_map(|(holder, place)| Some((holder, (*place)?)));
        let mut waiting = Vec::from_iter(places.filter(|(holder, place)| holder.span != *place));
        let (mut counts, mut first) = (self.counts.clone(), None);
        self.steps += waiting.len() as u32;
        while !waiting.is_empty() {
            let may_go = |(holder, place): &(&Holder, Span)| {
                holder.span.blocks().all(|block| place.contains(block) || counts[usize::from(block)] > 1)
            };
            let (holder, place) = waiting.remove(waiting.iter().position(may_go)?);
            counts[holder.span.indices()].iter_mut().for_each(|count| *count -= 1);
            counts[place.indices()].iter_mut().for_each(|count| *count += 1);
            first.get_or_insert(Step::Move(holder.id, place));
        }
        first
    }
}
