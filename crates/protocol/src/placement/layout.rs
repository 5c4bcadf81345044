//! Giving each block a holder, or a second one, in a small swarm that has just the memory for it.
//!
//! Peers of unequal sizes may make whole chains in only one way, and each has chosen its span before the later ones were known.
//! Often no single move then gains anything. So all peers search for the same *layout*: the chains that the fewest moves lead to.
//! They make those moves one at a time, in an order that takes no block's last holder away. After each, the same layout is one move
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
    /// Each block has as many holders as are sought.
    Done,
    Move(NodeId, Span),
}

impl Holder {
    pub fn new(advert: &Advert, span: Span) -> Holder {
        Holder { id: advert.contact.id, span, is_pinned: advert.pinned }
    }
}

/// There is none if the swarm is large, has a hole or much to spare, or if no way to two chains is found.
pub(super) fn step_to_two_chains(mut holders: Vec<Holder>, blocks: u16) -> Option<Step> {
    let (all, held) = (u32::from(blocks), memory(&holders));
    if !(2 * all..AMPLE_CHAINS * all).contains(&held) {
        return None;
    }
    let mut search = Search::new(&mut holders, blocks)?;
    match search.counts.iter().min()? {
        0 => None,
        1 => search.by_fewest_moves([0, 0], held - 2 * all),
        _ => Some(Step::Done),
    }
}

/// There is none if the swarm is large, or if no way is found. Sole holders move only if the others cannot do it alone.
pub(super) fn step_to_one_chain(mut holders: Vec<Holder>, blocks: u16) -> Option<Step> {
    let spare = memory(&holders).checked_sub(blocks.into())?;
    let mut search = Search::new(&mut holders, blocks)?;
    if !search.counts.contains(&0) {
        return Some(Step::Done);
    }
    let is_needed = |holder: &Holder| holder.is_pinned || search.counts[holder.span.indices()].contains(&1);
    let mut needed_stay =
        Vec::from_iter(search.holders.iter().map(|it| Holder { is_pinned: is_needed(it), ..*it }));
    let quiet_step = Search::new(&mut needed_stay, blocks)?.by_fewest_moves([0, blocks], spare);
    quiet_step.or_else(|| search.by_fewest_moves([0, blocks], spare))
}

/// In blocks.
fn memory(holders: &[Holder]) -> u32 {
    holders.iter().map(|it| u32::from(it.span.len())).sum()
}

/// It lays two chains from the first block on, and always adds to the shorter. Where one is sought, the other counts as whole.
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
    fn new(holders: &mut Vec<Holder>, blocks: u16) -> Option<Search<'_>> {
        holders.retain(|holder| !holder.span.is_empty());
        if holders.len() > MOST_PEERS {
            return None;
        }
        holders.sort_by_key(|holder| holder.id);
        let mut counts = vec![0; blocks.into()];
        for holder in holders.iter() {
            counts[holder.span.indices()].iter_mut().for_each(|count| *count += 1);
        }
        Some(Search { places: vec![None; holders.len()], holders, blocks, counts, steps: 0 })
    }

    fn by_fewest_moves(&mut self, ends: [u16; 2], spare: u32) -> Option<Step> {
        (1..=self.holders.len()).find_map(|moves| self.extend(ends, spare, moves))
    }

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
